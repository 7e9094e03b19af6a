# manual-3: the manual's alias hides the growth record from `recover follow`

- **Found by** a model tester, with the two environments and without systemd.
- **Symptom:** hubs that were moved to a shorter chain all halted.
- **Cause:** the service sets `XDG_STATE_HOME`, and the alias did not.
- **Fix:** the alias sets it, and the changelog says to update it. The tester's script has the old alias built in.
- **Test:** `the_documented_alias_has_the_environment_of_the_service`.
