# goods18: A late record from before 16 counts changed the wrong count

A model tester found it on 2dee6307.

- **How it showed.** A card had a loss and an equal find.
- **Cause.** The index and the card kept 16 count times per lot.
- **Fix.** If the time precedes all 16, the replay reads the lot's counts from its postings. A card keeps all of them, and so does a node's
  own answer for its unconfirmed entries.
- **Tests.** `report_lines.rs`: `a_late_record_changes_the_first_of_40_counts_on_a_hub_and_on_an_offline_device`. Only the script was seen
  failing for this cause.
- **Cost and limits.** A hub's answer to a device still has 16 per lot, so that it does not grow with the years. A card that needs it
  attributes such a record to the oldest of those until the record is confirmed. Hubs rebuild their index once after the upgrade.
