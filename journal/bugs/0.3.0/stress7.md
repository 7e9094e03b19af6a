# stress7: Suggestions that nobody read blocked a hub for minutes

A model tester found it on 2dee6307.

- **How it showed.** 10,000 lines with uncatalogued items and `precheck=false` took 15 ms each on the core thread.
- **Cause.** Each refused line computed its edit distance to every catalogued name, although the refusal was ignored.
- **Fix.** `WriterView::has_precheck` says whether the first refusal ends the write. Only then is the catalogue searched.
- **Tests.** `crates/kumo-ledger/tests/ledger/policies.rs`: `the_catalogue_is_searched_for_similar_names_only_with_a_precheck`.
- **Cost and limits.** The one search of a refused write still runs on the core thread.
