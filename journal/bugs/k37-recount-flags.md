# K37: a removed key can set recount flags (open)

- **Found in** the project's records, as the cost of [goods-6](goods-6.md).
- **Symptom:** an entry that is `writer_revoked`, and that its writer saw rejected or sent twice, flags its rows. It changes no quantity.
- **Cause:** such an entry is no conflict, so no later decision could set its flags.
- **No fix exists** that keeps every wrong row flagged. An honest tablet that was removed while offline uploads the same bytes, for
  goods that did move. Its key's thief can choose any timestamp and checkpoint count, so no rule separates the two.
- **Test:** `known_issue_a_refused_entry_of_a_removed_key_requests_a_recount`, expected to fail.
