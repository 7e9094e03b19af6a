# Stock cards and one writer's history

Each page of a card read all history, so a device, which prunes it, answered 410.

| Question | Options | Choice |
| --- | --- | --- |
| What does a device ask a hub? | Forward the HTTP request; fetch the item's entries; fetch the lines of its own confirmed prefix | The last. A forwarded response would show entries and lengths that the device does not have, which breaks P2 and P3, and would omit its tentative writes. A busy item has too many entries for an uplink. The device computes tentative lines from its confirmed rows. |
| What is indexed? | Rows in the view; positions or a filter per pack; copies grouped by item | Copies, on hubs only. Rows would grow every snapshot with history. With Zipf keys nearly every large pack has a busy item, so positions save no decoding. Neither was built. |
| Handoffs | One bucket per name; one shared bucket | Shared. An acceptance names no item, and items may reuse a name, so the card replays all of them. A card's cost therefore still grows with the number of handoffs. |
| A writer's entries | Another index; the receipts | The receipts already map each log's index to its position. |
