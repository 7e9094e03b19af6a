# The ledger's encoding and rules

## Problem

Every device decodes each of the merge's 240,000 operations twice, to declare its keys and to apply it, and a stolen key
can sign any bytes. Nodes must agree on every outcome, also when they were built with different library versions.

## Decisions

- **The type is a field's tag, not its value.** A pack already stores each entry's list of tags, so a type in a value
  would be paid for twice.
- **Two decoders.** JSON parsing, JSON output and the OpenAPI schema come from one table. The rules use a typed reader
  instead, since they are on the merge's path. Tests and two fuzz targets check that both accept the same bytes.
- **The rules check UTF-8, lengths and JSON, but not NFC.** Normalization depends on the Unicode version, so it happens once,
  at the writer. A stolen key can create a name that is not normalized, but cannot make two nodes disagree.
- **Values are text.** `serde_json::Value` rounds numbers and reorders members, so `serde_json` only checks the grammar.
- **Keys store each byte plus 1**, with 0 between names. Length prefixes would break name order in lists, and escaping
  needs a scan of every name.
- **An ended reservation leaves a row in a second table**, so that listing open reservations does not slow down with age.

## A hole in `guaranteed`

The first rule was: an issue that the latest view applies is guaranteed if its reservation is confirmed. A counterexample:
a device writes a batch of a task claim and an issue of 10 from its reservation. A merge rejects the claim, which returns
the 10, and the device issues them again. Another merge reorders the claims, the batch applies, and the second issue is
rejected. The engine now withholds the guarantee while an earlier unconfirmed operation of the same writer is rejected
and names a reservation.

## Speed

Nanoseconds per operation of the standard workload (`cargo bench -p kumo-microbench`), least and median of 300 samples on
a heavily loaded machine. Each pair ran side by side.

| Step | Change | Before | After |
| --- | --- | --- | --- |
| Apply | Balances in a fixed array, and an ASCII check on two words | 49, 124 | 43, 92 |
| Declare keys | Names written as two overlapping byte arrays (reverted) | 48, 102 | 63, 101 |
| Declare keys | Names written as two overlapping integers | 36, 76 | 37, 66 |

The byte arrays were slower because the compiler incremented each byte separately and then reassembled the word.

Parsing JSON took 750 ns per operation under the same load, or 1.3 million per second on one thread. It shares no state
between calls.
