# Tests that failed only now and then

CI refused f08ab6ee in the step `test_clients`, and the kept output did not name the test. `.ci/run` now repeats a failed step's output at its end.
The console's tests of that commit then passed 12 of 12 runs at loads of 80 to 160, and `check_api_clients.py` 60 of 60. So the cause is not proved.
These races were found afterwards. Either of the first two could have caused it.

| Test | Race | Change |
| --- | --- | --- |
| `lots.test.js`, the variance of an old count | Its count was dated before the receipt, so a reconcile could change the row. | The setup has the right order. |
| Every console test with `interruptWrite` | At a load of 400, the alert came before the device was killed, and the restart found its directory locked. | It waits for the kill. |
| `a_node_that_lacks_the_confirmed_prefix_of_a_cursor_resumes_only_after_catching_up` | The stream had a first entry of another log. By reading, that is the restarted tablet's clock evidence. | The helper omits `clock.verify`. |
| `a_hub_that_lacks_history_and_reaches_no_other_does_not_blame_another_hub` | The hub gave the right card instead of a 503. By reading, it had stored its index. | The setup deletes the index. |
| `pause_clock_and_invalid_requests` | [A bug](clock-offset-restart.md). | The product is fixed. |

Three more tests failed once each at loads of 200 to 400. They were then run with one to four copies pinned to one core.

| Test | Result | Cause | Change |
| --- | --- | --- | --- |
| `a_new_machine_that_has_copied_the_abandoned_chain_follows_the_majority_by_itself` | It failed 6 of 94 runs, and none of 72 after the fixes. | [Two bugs](abandoned-chain-races.md) | The product is fixed. |
| `a_site_gets_the_changed_rows_once_and_continues_at_another_hub` | It did not fail. | By reading, it waited for a snapshot of the hub's confirmed length, which no snapshot reaches if a `clock.verify` follows the last put. | It waits for the length of the hub's snapshot. |
| `thirty_empty_devices_download_once_between_them` | It did not fail, even with 120 devices on one core. | A device whose relay is silent opens its own uplink, by design. Random pauses of up to 0, 1 and 3 s gave 2.8, 3.0 and 4.2 MB for a snapshot of 2.5 MB, in one run each. The limit is 5.0 MB. | None, so stalls of several seconds can still fail it. Its message now has each device's bytes. |

The console's three double-tap tests failed if the second tap arrived after the guard of 700 ms, as a planted delay of 2 s showed. The helper now postpones the page's
timers of more than 150 ms until that tap. The tests pass with the delay, and all three fail without the guard.

`a_restore_of_only_the_changed_files_counts_as_lost_data` failed once under load, because `cp` failed on the directory of a running node. The node had
renamed `addresses.tmp`. The test now pauses the node for that copy, as a file system snapshot does.

`seeded_faults_violate_no_promise` failed once on the release candidate: a restored hub answered a retry with another body by "is saved, but this node is catching up".
The record was not kept. Its counts show three such bodies that were accepted under lost keys, so the request was probably a repetition of one of those, whose receipt the node
withholds while it refuses reads. The checker knew that answer only for an unchanged body. It now accepts it also after another request may have saved the other body. A planted fault tests that.
