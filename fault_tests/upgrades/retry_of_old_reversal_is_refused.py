"""Atomicity, Idempotency: a write that got a 4xx without `possibly_saved` is not saved, unless that is `retry_undecidable`.

Under rules 5, a tablet reverses an issue with a client's key. After the raise, 300 further keyed writes and two periods, it is
wiped, and retries that reversal. With --control, the raise precedes the reversal.
"""

from upgrades_support import *


def raise_rules(fleet, tablet):
    for node in (fleet.hub, tablet):
        upgrade_node(node)
    wait_until(lambda: fleet.hub.run_command("rules", "upgrade", check=False).returncode == 0, "the raise")
    fleet.connect(tablet, idle_seconds=0)


def run_test(fleet):
    hub, tablet = fleet.hub, add_old_device(fleet, "tablet")
    if IS_CONTROL:
        raise_rules(fleet, tablet)
    tablet.write_confirmed(build_stock("receive", "north", "rice", 100))
    reversal = {"type": "entry.reverse", "id": tablet.write_confirmed(build_stock("issue", "north", "rice", 20))["id"]}
    request = "POST", "/v1/operations?wait=confirmed", reversal, {"Idempotency-Key": "reversal"}
    tablet.send_request(*request)
    if not IS_CONTROL:
        raise_rules(fleet, tablet)
    for index in range(300):
        tablet.send_request(
            "POST", "/v1/operations", {"type": "kv.delete", "key": "k"}, {"Idempotency-Key": str(index)}
        )
    advance_periods(hub, 2)
    fleet.connect(tablet, idle_seconds=0)
    tablet.stop_process()
    shutil.rmtree(tablet.directory / "data")
    tablet.start_process()
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    # This write makes the tablet reload its keys.
    tablet.send_request("POST", "/v1/operations", {"type": "kv.delete", "key": "k"}, {"Idempotency-Key": "new"})
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    try:
        print(tablet.send_request(*request))
    except RequestError as error:
        is_undecided = error.code == "retry_undecidable" or "possibly_saved" in str(error)
        fleet.check_condition(is_undecided, f"the retry of a saved write got {error}")


run_scenario(run_test, OLD_BINARY)
