# Two spenders after a change of the escrow owner

Open. A model that wrote none of the code found it on real processes.

A shelf has 90 units of a protected item, and its owner is offline. An admin names another owner, or renames the site with a
`site.set` that omits `escrow_owner`. Both owners' prechecks then spend the unreserved part: 110 units left with no override.
The merge shows a flagged shortfall of 20. The test is `known_issue_an_offline_owner_and_its_successor_take_the_same_unit`.

| Option | Assessment; none is built |
| --- | --- |
| The owner's part is a reservation too | Goods that the old owner receives offline are its own, but it can still hand out shares of unreserved stock that the successor also sees. |
| Refuse the change unless the old owner writes it | Most owners are tablets, which cannot write policies. |
| The change is pending until the old owner's node acknowledges it, or loses its right to write | Proposed. It needs a field in the site's and the item's row, and one automatic operation. |
