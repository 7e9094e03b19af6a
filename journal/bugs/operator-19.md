# operator-19: a removed member with an extra space in its name cannot be readmitted

- **Found by** a model tester, after an upgrade from 0.1.0.
- **Cause.** A name was cleaned unless a present member had that spelling, and a key's name never changes.
- **Fix.** A request with a known key uses that key's stored name if both names clean alike. It costs nothing.
- **Test.** `names::a_removed_member_with_an_unclean_stored_name_is_readmitted_by_either_spelling` (real processes).
