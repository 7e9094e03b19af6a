# K19, D11, D13, K40: records that two different histories share

A model tester listed them on 2dee6307. In each row, both executions give every node the same bytes, so a node that flags the second flags the first too.
The first is the normal case.

| Row | First execution | Second execution |
| --- | --- | --- |
| K19, a form opened after counting | 30 of 100 are issued, and the clerk counts 70. | 30 are stolen, the clerk counts 70, 30 are issued, and the clerk opens the form. |
| K19 and D11, a theft that a receipt hides | A count finds the recorded 100, 5 arrive, and nothing is stolen. | 5 arrive, 5 are stolen, the count finds 100, and the receipt is recorded. |
| D11, an order from the count's quantity | A count finds all 100, and another tablet issues 30. | 30 are issued, 30 arrive with no record, and the count finds 100. |
| K19, a wrong decision | A clerk rightly voids a conflict. | The clerk is wrong, and the opposite decision is destroyed before it replicates. |
| D13, equal clock errors | Every clock is right, and a movement is dated 10:00. | Every clock is an hour slow, and the clerk dates it 10:00 by a watch. |
| K40, no `instance` | A client reads the second task of a name, and claims it by name. | It read the first, and the task was replaced before its request arrived. |

**D11 proposed a flag within 13 minutes of every count.** That would not remove the error. Move the theft or the unrecorded gain to just after the count: the shelf and the entries
are the same again, with the count and the movement in an order that nobody doubts. Only the next count finds unrecorded goods.

**K19 also lists late records of the device that counted.** Since [K18](K18.md), those flag the row like any other device's.

**K40.** Refusing a request without `instance` would break released programs. The console sends it.
