# stress11: Only 17 removed tablets of a truck learned of their removal

A model tester found it on 2dee6307.

- **How it showed.** The others never dialed a hub.
- **Cause.** The relay delegates its search in turn, and restarted at the first tablet whenever its link to a hub ended, each
  minute.
- **Fix.** The position outlasts the search.
- **Tests.** `removed_site_never_learns_outcomes.py`.
