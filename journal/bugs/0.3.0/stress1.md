# stress1: a large recall or report was a 500 on a device

A model tester found it on 2dee6307.

- **How it showed.** "Destination buffer is too small" from 80,000 outflows on.
- **Cause.** The hub limited the compressed answer, and the device the decompressed one, to 16 MiB.
- **Fix.** A device accepts 64 MiB, and above that uses its own answer. A report's page shrinks until its row histories have about 4 MiB.
- **Tests.** kumo-node: `an_answer_may_exceed_the_limit_of_a_message_after_its_decompression`.
- **Cost and limits.** A recall has no pages, so above about 300,000 outflows a device answers with `has_all_outflows: false`.
