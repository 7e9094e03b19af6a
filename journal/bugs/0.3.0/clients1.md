# clients1: `instance` gave a clerk its node's admin role

A model tester found it on 55247d0b.

- **How it showed.** A clerk completed another member's task, and released its reservation.
- **Cause.** The trial executed unprepared operations, so an `instance` was `not_found` with and without the role.
- **Fix.** The trial prepares each operation as a write does.
- **Tests.** `admin_role.rs`: `an_instance_gives_a_clerk_no_admin_role`. Only the script was seen failing.
- **Cost and limits.** With `precheck=false`, the release of a reservation that the view lacks can still use the role in a merge.
