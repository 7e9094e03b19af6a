# K53: A name could look like another

- **Found by:** A model, in the project's records of release 0.3.0.
- **How it showed:** `north` with a Cyrillic letter became a second site.
- **Cause:** The rules compare bytes.
- **Fix:** Under rules 6, the precheck refuses a new site or item that mixes Latin, Greek or Cyrillic letters in one word, if the spelling in one alphabet has stock. It names that spelling. Outcomes do not depend on Unicode's tables, since only the writer's node checks.
- **Test:** `a_new_name_that_mixes_alphabets_and_looks_like_another_is_refused`.
- **Cost:** The crate `unicode-security`, and a few lookups for each mixed name.
- **Whole words:** The precheck also converts each word that can be written in another alphabet, so Latin `cap` and its Cyrillic twin refuse each other. A legitimate twin needs one write without the precheck. `a_new_name_that_looks_like_one_in_another_alphabet_is_refused` failed first. Every prechecked posting now costs one more row lookup, and a new row a few.
- **Open:** An offline node cannot see a name that another creates meanwhile: both writes are those of an execution without the other. A stolen key skips the precheck. Rules up to 4 have no check (`known_issue_a_clean_name_can_look_like_another`). With a catalogue, only an admin creates names.
- **Expected failure.** `fault_tests/catalogue/offline_names_look_alike.py` shows what remains.
