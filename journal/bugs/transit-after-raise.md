# Delivered goods stay in transit after the raise to rules 5

The [goods model](../goods-model.md) found two cases. The stock rows are right or flagged, but the handoff is listed as open, so a
clerk could receive it again.

| Seeds | History | Proposed fix |
| --- | --- | --- |
| 6075689, 6148138 | Under rules 3 or 4, an offer becomes a conflict, and its acceptance by content applies. The offer is corrected after the raise. | The migration writes an early receipt for such an offer. |
| 6175132 | An acceptance of rules 2 is corrected before its offer. | The precheck refuses it while the offer is a conflict. Refusing it always, as for rules 1, fails `backlog_does_not_repeat_a_delivery_that_preceded_the_raise`. |

Closing conflicts before the raise, and correcting offers first, avoids them.
