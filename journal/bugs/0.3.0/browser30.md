# browser30: An amendment left its reservation unchanged, and a reversal saved a shortfall silently

A model tester found it on 2dee6307.

- **How it showed.** Amending a reserved issue from 21 to 12 left 9 of 30 reserved. Reversing a receipt whose goods were issued gave no warning.
- **Cause.** A decision changed no reservation, and the dialogs did not read the stock.
- **Fix.** Under rules 6, an amendment or a void changes the open reservation of the same instance. The dialogs ask before a shortfall, and say when goods come back unreserved.
- **Rejected option.** Releasing and reserving again in the draft. That makes a new instance, on which an offline holder's issues would not draw.
- **Tests.** `crates/kumo-http/console/test/mistakes.test.js`: its first four tests. `an_open_reservation_follows_the_amendments_and_the_reversal_of_its_draw` and `an_amendment_restores_no_other_instance_and_no_goods_that_are_gone` in the ledger's tests.
- **Cost and limits.** A closed reservation is not reopened, since the view cannot tell an emptied one from a released one. Protected goods go to the escrow's owner: a merge can close the reservation first, and two members would then spend them. Reversing a corrected conflict, which never drew, can add up to what other entries have drawn.
