# storage6: A partial import on a hub that the backup promotes later did not stop `trust-disk`

- **Found by:** A model tester.
- **How it showed:** The other hubs copied the prefix, and confirmed over the rest.
- **Cause:** Only a confirmer of the partial chain sent or was granted a notice.
- **Fix:** Any member without a quorum sends it. A hub that has lost data honours it, and passes it to the other hubs. `storage acknowledge-loss` makes a hub ignore devices, so a stolen key cannot block the operator.
- **Second fix:** An importer that the partial chain does not enrol is no member, and cannot send the notice. A hub that has lost data and has no quorum now takes a linked non-member with exactly its own checkpoint count for such an importer, and keeps that link.
- **Failed attempt:** Withholding the genesis record on that importer changed nothing, since the hubs had it without the importer. Withholding its checkpoints would let `trust-disk` start from an empty chain.
- **Cost and limits:** Such a node also blocks `trust-disk` if its import was whole, and so does a stranger that guesses the count. Stop it, or run `storage acknowledge-loss` on the hub that is linked to it.
- **Tests:** `fault_tests/storage/partial_import_on_later_hub_allows_trust_disk.py`, `partial_import_on_later_member_allows_trust_disk.py`
