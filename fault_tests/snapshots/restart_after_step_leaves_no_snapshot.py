"""An offline camp can start a wiped tablet from its relay, and a device rebuilds a lost view from its own disk.

The relay advances by a step, loses its uplink, and restarts before it has stored its snapshot. With --no-restart, it only
loses its uplink. With --control, it stores the snapshot first.
"""

import shutil
import sys

from fault_tests.harness.aging import put_rows, wait_for_snapshot, write_filler_entries
from fault_tests.harness.api import get_common_digest
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition, require_setup
from fault_tests.harness.waiting import poll_until, wait_until

# An offline device stores its snapshot at once, and any other at most 20 s after a step.
TIMEOUT_SECONDS = 40


def check_offline_camp(fleet):
    hub, relay = fleet.hub, fleet.add_device("relay")
    tablet = fleet.add_device("tablet", relay=relay).stop_process()
    put_rows(hub, "row", 70_000, 24)
    fleet.connect(relay, idle_seconds=0)
    fleet.disconnect(relay)
    write_filler_entries(hub, 130_000)
    wait_for_snapshot([hub], 3 << 16)
    jump_count = relay.get_status()["counters"]["snapshot_jumps"]
    relay.proxy.bytes_per_second, relay.proxy.has_small_buffers = 50_000, True
    relay.proxy.set_open(True)
    wait_until(lambda: relay.get_status()["counters"]["snapshot_jumps"] > jump_count, "the relay's step")
    require_setup(any((relay.data_directory / "steps").glob("*")), "the relay has taken no step")
    if IS_CONTROL:
        wait_for_snapshot([relay], 3 << 16)
    fleet.disconnect(relay)
    if "--no-restart" not in sys.argv:
        relay.stop_process().start_process().wait_until_ready(needs_quorum=False)

    tablet.wipe_data().start_process()
    has_view = poll_until(lambda: get_common_digest([relay, tablet]), TIMEOUT_SECONDS)
    check_condition(has_view, f"the wiped tablet has the relay's view: {tablet.describe_status()}")

    tablet.stop_process()
    shutil.rmtree(relay.stop_process().data_directory / "view")
    relay.start_process()
    is_ready = poll_until(lambda: relay.get_status()["state"] == "ready", 15)
    check_condition(is_ready, f"the relay has rebuilt its view: {relay.describe_status()}")


run_fleet_scenario(check_offline_camp)
