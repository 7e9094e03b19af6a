# copies-2: a hub that was stopped under load and then copied reported lost data

- **Found by** a model tester, on real processes, in 10 of 40 moves of an only hub. It was a regression of [choices-1](choices-1.md).
- **Cause.** A shutdown synced the outstanding vote, but did not write it to the marker. The copy then had higher votes than its marker.
- **Fix.** After its last sync, a shutdown raises the marker's votes to the stored ones. It gives no votes to a marker that has none.
- **Replaced** by the [storage nonce](../storage/restore-detection.md), which accepts any copy that has all that was synced.
- **Cost.** At most one more write of the marker. A hub that is killed and then copied can still need `trust-disk`.
