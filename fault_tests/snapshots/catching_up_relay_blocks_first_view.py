"""A wiped tablet must get its first view although its camp's relay is wiped too, has no peer, and stays `catching_up`."""

import shutil
import time

from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def check_first_view(root):
    hubs = start_hubs(root, 3)
    relay = start_device(root, "relay", hubs, "camp")
    tablet = start_device(root, "tablet", hubs, "camp").stop_process()
    hubs[0].put_value("x", wait="confirmed", timeout_ms=40000)
    time.sleep(1)
    if not IS_CONTROL:
        shutil.rmtree(relay.reboot_machine().directory / "data")
        relay.start_process(peers=[])
        time.sleep(3)
    log_step(relay.describe_status(), [p["name"] for p in relay.get_status()["peers"]])
    shutil.rmtree(tablet.reboot_machine().directory / "data")
    tablet.start_process(peers=[relay, *hubs])
    send_write = lambda: tablet.send_request("POST", "/v1/operations", {"type": "kv.put", "key": "first", "value": 1})
    ok = poll_until(lambda: send_write()[0] == 200, 90)
    log_step(ok, tablet.describe_status(), [p["name"] for p in tablet.get_status()["peers"]], relay.describe_status())
    return [] if ok else ["no view"]


run_scenario(check_first_view)
