# waybills-2: an acceptance by a device that missed the raise flags every later trip (open)

- **Found by** a model tester, on real processes. The rest is as in [waybills-1](waybills-1.md).
