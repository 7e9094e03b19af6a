# holders-3: `--destroyed` waives entries that an intact relay has announced

- **Found by** a model tester, on real processes.
- **Symptom:** an issue was confirmed before the delivery that it had seen, as `insufficient_stock`.
- **Cause:** hubs store an announcement under the entries' writer, so naming that writer as destroyed overrode any site's announcement.
- **Fix:** for an announced entry, every disconnected member is a possible holder, unless it has answered that it lacks the entry.
  Limiting that to the writer's site was rejected, since devices move between sites offline. Storing the announcer needs new disk and wire formats.
- **Test:** `a_destroyed_writer_does_not_override_the_announcement_of_a_relay`.
- **Cost:** such a waiver needs every member connected or named, which is laborious in a large fleet. The writer's removal still ends the announcement.
