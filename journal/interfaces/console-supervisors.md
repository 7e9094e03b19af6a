# Console: supervisors and write-offs

In a model's trial of 0.4.0, any clerk could write off 4,000 units, or take protected insulin with one tap. The options below were compared by reasoning, and only the chosen ones were built.

## What is limited

| Option | Verdict |
| --- | --- |
| A limit per entry | A clerk splits 4,000 into 80 entries, and a stocktake is one entry per lot anyway. |
| A sum per clerk over 24 hours | Chosen. It is stored with the accounts, so a restart does not reset it. A refused or replayed write gets its charge back. |
| A limit by value | The catalogue has no prices. The default of 50 units is therefore low: it is safe for sacks, and strict for tablets. |
| One replicated limit | It needs a new admin-only policy, which a database under rules 6 cannot have. A key of the key-value store would not do, since any device's token can write it. Accounts belong to one device, so the limit does too. |

## How a write-off is measured

Running the entries on an overlay and comparing rows looked exact. It misses whatever applies later: an entry saved without the precheck, an early acceptance
whose loss comes with its dispatch, and a count that a reconcile completes. So `supervision/write_offs.rs` measures what each operation states, against the view, and calls the amount
unknown where it depends on something that the view lacks. An unknown amount needs a supervisor.

Cases that the first list lacked:

- A move and then a count of its destination in one request. The view shows an empty row, so the count seemed to find nothing missing.
- An amendment that enlarges an outflow with `override_escrow`, which keeps that flag.
- An amendment that enlarges a dispatch after a short receipt, which the rules pass on to the loss.
- A count that is dated before a large issue. It is compared with the balance at its time, as far as the node's history shows that.

A throwaway random search then sent about 1,400 accepted writes with the limit 0, and checked that no clerk's write reduced stock plus transit. It found that a move which is
dated before its destination's count leaves its source and adds nothing. Reading the ledger's code found two more: a whole line of a shipment of several lines seemed
to lose the difference to the largest one, and under rules 1 to 4 a short acceptance seemed to have no open line.

Still unmeasured: a reversal or an amendment that a later count makes the ledger skip at one end. The rules flag or reconcile that row.

The measure errs upwards. A stocktake that is saved after a later delivery seems to lack that delivery, and asks for a supervisor.
A clerk can still issue goods to nobody; only history shows that.

## How a supervisor approves

A supervisor's session on the clerk's tablet would outlive the approval. A one-time token needs a route, server state and a binding to the body.
Sending the PIN with the request itself binds it to that request, and shares the sign-in's lockout.

A new field for the approver would need new ledger rules. The `note` is the clerk's own text, so it proves nothing. The node writes the approver into `operator`,
which a clerk can only set to the own name. The idempotency hash covers the body before that change, so a retry without the PIN gets its receipt.
