# clients4: `;supersede` checked only the first line after a wipe

- **Found by:** A model tester.
- **How it showed:** With a rejected first line, both bodies counted.
- **Cause:** A superseding key does not say how many numbers the original has.
- **Fix:** That of [clients3](clients3.md): only a node that has lost its record needs the view.
- **Test:** `fault_tests/retries/supersede_checks_only_first_line.py`
