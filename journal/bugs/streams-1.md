# streams-1: damage hid an intact delivery that closely followed it

- **Found by** a model tester, on real processes, as another input of [breaker-3](breaker-3.md). Stock was 400 instead of 200, with no flag.
- **Cause.** The search goes backwards in steps of 8,192 entries, and reads each step forwards. It shortened a step only at pruned history, so damage hid the rest of its step.
- **Fix.** Any error shortens the step, and is returned once the later entries have been visited.
- **Test.** `damage_shortly_before_a_delivery_of_the_first_rules_does_not_hide_it`.
- **Cost.** Up to 13 more failed reads in a search that meets damage.
