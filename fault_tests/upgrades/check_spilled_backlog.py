"""A tablet of release 0.4.0 with a spilled tail of interleaved logs has the same view after its upgrade, and merges it whole.

It needs KUMO_BINARY_98B94B5D.
"""

import signal

from fault_tests.harness.aging import generate_text
from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import OLD_BINARIES
from fault_tests.harness.scenario import check_condition, log_step
from fault_tests.harness.waiting import poll_until, wait_until

ROUND_COUNT, ROUND_ENTRIES = 100, 200


def run_test(fleet):
    devices = [fleet.add_offline_device(f"tablet-{index}") for index in range(4)]
    tablet, length = devices[0], fleet.hub.get_status()["length"]
    for _ in range(ROUND_COUNT):
        for device in devices:
            values = [generate_text(800) for _ in range(ROUND_ENTRIES)]
            device.write_operations({"type": "kv.put", "key": value[:2], "value": value} for value in values)
        fleet.advance_time(60)
    for device in devices[1:]:
        tablet.import_bundle(device.call_api("GET", "/v1/bundle"))
        device.stop_process()
    length += ROUND_COUNT * ROUND_ENTRIES * len(devices)
    digest = wait_until(
        lambda: (digest := tablet.get_json("/v1/digest"))["length"] >= length and digest, "the view", 240
    )
    log_step(digest, tablet.get_status()["counters"])
    tablet.stop_process(signal.SIGKILL).upgrade_binary().start_process()
    is_equal = poll_until(lambda: tablet.get_json("/v1/digest") == digest, 240, interval=1)
    check_condition(is_equal, f"the upgraded tablet has the digest {tablet.get_body('/v1/digest')}")
    fleet.hub.upgrade_binary().start_process().wait_until_ready()
    tablet.proxy.set_open(True)
    fleet.hub.wait_for_confirmed_length(length // 3)
    tablet.stop_process(signal.SIGKILL).start_process()
    wait_for_convergence([fleet.hub, tablet], 300)
    check_condition(fleet.hub.get_status()["confirmed_length"] >= length, f"the hub has confirmed {length} entries")


run_fleet_scenario(run_test, OLD_BINARIES["0.4.0"], OLD_BINARIES["0.4.0"])
