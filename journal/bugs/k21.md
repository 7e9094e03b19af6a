# K21: an upgraded database stays on wrong rules

- **Found in** the project's records. Merges gave wrong stock until someone ran `kumo rules upgrade`.
- **Cause.** Nothing else raised the version.
- **Fix.** Every 5 minutes, an admin's `kumo serve` raises it if the fleet table shows a release that supports it for every member.
- **Test.** By hand, with 0.1.0 and real processes: the version rose within 315 s, and stayed while one tablet ran 0.1.0. The project's tests cover the check of releases
  ([faults-4](faults-4.md)), and `a_server_raises_the_rules_only_once_every_member_reports_a_new_release` runs the timer on a paused clock.
- **Cost.** A return to 0.1.0 is impossible from then on. A member that never connects prevents the raise until it is removed; `kumo fleet` shows it.
