# console-10: History of one device was oldest first

A model tester found it. The filter reversed the documented order.

**Cause.** The API searched a writer's entries only in ascending order.

**Fix.** `/v1/history?writer=&descending=true`. It is a new variant of the hub query, since an older hub would ignore a new field and answer in the wrong order.

**Test.** `crates/kumo-cli/console/test/lists.test.js`.

**Cost.** A pruned device needs an upgraded hub for this list.
