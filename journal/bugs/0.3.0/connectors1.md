# connectors1: a client's key was confused with another key, or accepted with another body

A model tester found it on 2dee6307.

- **How it showed.** A new write whose request hash shared 32 bits with an earlier one was answered `duplicate` and never counted.
  After a wipe, another body under a used key applied as a new write.
- **Cause.** A fingerprint had 32 bits of the key and body together, and 15 bits of the type and quantity.
- **Fix.** Request version 2, which rules 6 select, has 48 bits of the key alone and 32 of key and body. Equal keys with different
  tags are a 422, or a conflict in a merge. A match with a narrow tag is `retry_undecidable`. Before the raise, a node with
  complete records refuses a match instead of calling it a duplicate. The design asked for a new entry kind behind chain protocol
  3. That would stop 0.3.0 relays after a manual raise, so the wide tag uses the fields of form 3 instead.
- **Tests.** `retries/wide_tags.rs` and `a_wiped_device_refuses_another_body_under_an_old_key` in the simulator's scenarios.
- **Cost and limits.** A client's key takes about 11 bytes instead of 4 (computed). Open: under rules 5, and in a custom
  application that keeps request version 1, a wiped node still accepts another body. Under rules 5 it can also still take a
  collision for a retry.
- **Why that stays.** Under request version 1 an entry has only 32 or 48 bits of key and body together. Another body under a used key, and a
  new key, then leave the same entries on every node. So do a retry, and an equal write whose key has the same bits. A custom application selects
  version 2 with `get_request_version`, under a new rules version, since its confirmed outcomes must not change.
- **Expected failure.** `fault_tests/retries/wiped_device_saves_other_body_under_rules_5.py` shows what remains.
