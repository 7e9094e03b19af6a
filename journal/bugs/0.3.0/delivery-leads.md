# Three leads about deliveries

Model testers and the goods model had listed them. Each test is in `short_receipts.rs` of the ledger tests, and failed first.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An early acceptance of 27 was amended to 29 of 30 offered, and both sites got `excess_goods`. Amended downwards, it booked a false loss. | The acceptance expected its first quantity. | Until an offer covers it, what it expects follows its quantity. | `amended_early_acceptance_has_no_excess_and_no_false_loss` |
| The amendment of a destroyed receipt withdrew a loss that was never booked, and changed the stock. | The rules took an entry without a decision row for an applied one. | Under rules 6, a waiver's placeholder voids its entry. The decision is `not_found`, and flags its rows. | `decision_on_a_destroyed_receipt_withdraws_no_other_loss` |
| `kumo waybill send` to its own source raised both `issued` and `received`. | Nothing compared the sites. | The precheck refuses such a `shipment.dispatch` as `unknown_site`. | `precheck_refuses_a_dispatch_to_its_own_source` |

- **Cost.** One decision row per waived entry, for two periods.
- **Open.** An entry that is lost without a placeholder leaves no such row, and the row expires. A decision on it then posts, and flags its rows.
  The goods model loses entries that way, so it still does not compare those histories' reports with their losses.
