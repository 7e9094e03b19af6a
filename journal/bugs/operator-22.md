# operator-22: `recover follow` hung on a hub with a growth record

- **Found by:** A model tester.
- **Symptom:** The command did not end for a chain of 10 entries.
- **Cause:** The download read the growth record of the hub's longer chain, so it never served its view. The loop had no
  timeout while a peer was ready.
- **Fix:** The download reads no marker or growth record, and a replacement deletes the record. A download without
  progress fails after 300 s.
- **Test:** `hubs_with_a_growth_record_move_to_a_shorter_chain_while_their_former_devices_run`.
- **Cost:** None.
