# K53: A name could look like another

- **Found by:** A model, in the project's records of release 0.3.0.
- **How it showed:** `north` with a Cyrillic letter became a second site.
- **Cause:** The rules compare bytes.
- **Fix:** Under rules 6, the precheck refuses a new site or item that mixes Latin, Greek or Cyrillic letters in one word, if the spelling in one alphabet has stock. It names that spelling. Outcomes do not depend on Unicode's tables, since only the writer's node checks.
- **Test:** `a_new_name_that_mixes_alphabets_and_looks_like_another_is_refused`.
- **Cost:** The crate `unicode-security`, and a few lookups for each mixed name.
- **Open:** A word wholly in another alphabet is a correct word there, so it is accepted (`known_issue_a_name_in_one_alphabet_can_look_like_a_name_in_another`). An offline node cannot see a name that another creates meanwhile, and a stolen key skips the precheck. With a catalogue, only an admin creates names.
