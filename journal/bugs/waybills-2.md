# waybills-2: an acceptance by a device that missed the raise flags every later trip (open)

A model tester found it on real processes. Rules versions 3 and 4 have it.

- **Cause and failed attempt.** Those of [waybills-1](waybills-1.md).
- **Test.** `known_issue_a_legacy_acceptance_of_a_reused_waybill_flags_every_later_trip`.
