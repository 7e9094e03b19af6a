# trips4: The precheck refuses names whose letters differ visibly

A model tester found it on real processes.

- **Severity:** Low. A REGRESSION of 350da0ff. `kumo-start` saves them. It needs a database without a catalogue.
- **How it shows:** `tocopherol α` is refused beside `tocopherol a`, which "looks the same". So are one-letter words with γ and y, ш and w, г and r, ν and v, or υ and u.
- **Promise:** `docs/ledger.md:135` refuses only a name that mixes alphabets "in one word". That sentence is also out of date for true look-alikes.
- **Cause:** `crates/kumo-ledger/src/prepare/catalogue/look_alikes.rs:20` has every pair of UTS #39, and `converts_all_words` now applies them to unmixed words of one letter.
- **Script:** `fault_tests/catalogue/distinct_letters_are_refused.py`
- **Fix:** A word in one alphabet is converted only if its small letters have the same shape in the other. Mixed words still use every pair.
