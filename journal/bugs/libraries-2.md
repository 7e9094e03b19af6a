# libraries-2: one signed value makes reads abort the node

- **Found by** a model tester, who read `serde_json`.
- **Symptom:** after a signed `kv.put` of `{"$serde_json::private::RawValue":1}`, which the API refuses, reads of
  conflicts and history aborted the node, and `/v1/kv` answered 503.
- **Cause:** the rules validate a value with `IgnoredAny`, and answers embed it as a `RawValue`, which refuses that name.
- **Fix:** the rules are unchanged, since outcomes are final. Such an operation or value is listed as
  `{"type": "malformed", "bytes": HEX}`, with its real outcome.
- **Rejected:** escaping the name, which `serde_json` also detects; and writing the text unchanged, which makes the whole
  page unreadable for the CLI of every release and for any other client that uses `serde_json`.
- **Test:** `a_value_with_a_reserved_member_name_is_listed_as_bytes`.
- **Cost:** a reader must decode such a value from hexadecimal.
- **Script:** it assumes a chunk header of one byte. From rules version 3 a `kv.put` records the row that it saw, so that header
  has two, and the script fails in its setup. With the offset read from the header, it shows the bug on 0dcaae3, and passes
  with its control on 3d3d45c.
