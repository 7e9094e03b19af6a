# streams-2: a 0.1.0 delivery whose name had an extra space counted twice

- **Found by** a model tester, on real processes, with no fault. Stock was 20 instead of 10, with no flag.
- **Cause.** The search of [fleets-4](fleets-4.md) compared the request's cleaned names with the names as 0.1.0 had stored them.
- **Fix.** It compares cleaned waybill names and routes. An offer still pairs only with an acceptance of its own spelling.
- **Test.** `the_precheck_finds_a_delivery_of_the_first_rules_whose_names_have_extra_spaces`.
- **Cost.** The search cleans the name of each handoff step that it reads. That was not measured.
