# network-8: A short return of the uplink stopped a transfer between devices

- **Found by:** A model tester.
- **Symptom:** 200 of 400 entries arrived on an idle link.
- **Cause:** A `Have` overtook an empty `WantCompleted`, which then erased the offer.
- **Fix:** An offer that arrived after the request survives that request's end.
- **Test:** kumo-sync: `an_offer_that_overtakes_the_end_of_an_abandoned_transfer_is_requested`.
- **Cost:** An abandoned transfer is sometimes requested once more. The receiver needs this release.
