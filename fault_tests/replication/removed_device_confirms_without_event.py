"""examples/follow_write.py must end once its write is confirmed, also on a removed device (G24; docs/api.md, Events).

The upload of a backlog takes about 2 s, so the hub's report of the outcomes follows the notice of the removal.
--control does not remove the device.
"""

import os
import subprocess
import sys
from pathlib import Path

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until

EXAMPLE_PATH = Path(__file__).resolve().parents[2] / "examples" / "follow_write.py"


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    fleet.disconnect(tablet)
    tablet.write_operations([{"type": "kv.put", "key": "note", "value": os.urandom(200).hex()} for _ in range(200)])
    arguments = [sys.executable, "-u", EXAMPLE_PATH, tablet.directory, f"http://127.0.0.1:{tablet.api_port}"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as example:
        try:
            receipt = {"id": example.stdout.readline().split()[1].rstrip(":")}
            if not IS_CONTROL:
                hub.run_command("member", "remove", "tablet")
            tablet.proxy.bytes_per_second, tablet.proxy.is_open = 20_000, True
            wait_until(lambda: tablet.get_receipt(receipt)["status"] == "confirmed", "the confirmation")
            has_exited = bool(poll_until(lambda: example.poll() is not None, 10))
            check_condition(has_exited, f"has_exited={has_exited} 10 s after {tablet.get_receipt(receipt)}")
        finally:
            example.kill()


run_fleet_scenario(run_test)
