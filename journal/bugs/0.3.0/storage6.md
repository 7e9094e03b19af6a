# storage6: A partial import on a hub that the backup promotes later did not stop `trust-disk`

- **Found by:** A model tester.
- **How it showed:** The other hubs copied the prefix, and confirmed over the rest.
- **Cause:** Only a confirmer of the partial chain sent or was granted a notice.
- **Fix:** Any member without a quorum sends it. A hub that has lost data honours it, and passes it to the other hubs. `storage acknowledge-loss` makes a hub ignore devices, so a stolen key cannot block the operator.
- **Cost and limits:** Open: an importer that the partial chain does not enrol is no member, and cannot send the notice.
- **Test:** `fault_tests/storage/partial_import_on_later_hub_allows_trust_disk.py`
