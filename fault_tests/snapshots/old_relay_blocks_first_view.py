"""O3, O4, O1, BR12: a wiped, upgraded tablet must become usable in a camp whose relay still runs 0.1.0.

After `kumo rules upgrade`, the tablet starts with an empty `data/`. Its peers are the camp's relay and all hubs.
Trigger: the 0.1.0 relay has restarted since the rules upgrade, so it reports that it is catching up.
Control: the relay has not restarted.

From release 0.3.0 on, the relay's handshake is refused, so the tablet never receives that report. The tablet must then
get its first view from a hub, although the only other device of its site runs and is its first peer.
"""

import re
import shutil

from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until, wait_until

OLD_BINARY = OLD_BINARIES["0.1.0"]


def connects_to_old_release(node):
    version = re.search(r"(\d+)\.(\d+)", node.capture_command("--version")[1])
    return tuple(map(int, version.groups())) < (0, 3)


def check_first_view(root):
    hubs = start_hubs(root, 3, OLD_BINARY)
    relay = start_device(root, "relay", hubs, "camp", OLD_BINARY)
    tablet = start_device(root, "tablet", hubs, "camp", OLD_BINARY).stop_process()
    tablet.binary = BINARY
    is_relay_compatible = connects_to_old_release(tablet)
    for hub in hubs:
        hub.stop_process().binary = BINARY
        hub.start_process()
        if is_relay_compatible:  # Otherwise the first upgraded hub has no quorum until the second is upgraded.
            hub.wait_until_ready()
    for hub in hubs:
        hub.wait_until_ready()
    if is_relay_compatible:
        relay.wait_until_ready()
    hubs[0].wait_until_ready().run_command("rules", "upgrade")
    hubs[0].put_value("after-upgrade", wait="confirmed", timeout_ms=40000)
    if is_relay_compatible:
        wait_until(
            lambda: relay.get_status()["checkpoint_count"] == hubs[0].get_status()["checkpoint_count"],
            "all checkpoints on the relay",
        )
    if not IS_CONTROL:
        relay.stop_process().start_process()
    if is_relay_compatible:
        wait_until(lambda: relay.get_status()["quorum"], "a quorum on the relay")
    else:
        list_reports = lambda: [
            report
            for hub in hubs
            for field in ("problems", "warnings", "notices")
            for report in hub.get_status()[field]
            if relay.name in str(report)
        ]
        log_step(wait_until(list_reports, "a hub's report of the relay's refused handshake"))
    shutil.rmtree(tablet.reboot_machine().directory / "data")
    tablet.start_process(peers=[relay, *hubs])
    send_write = lambda: tablet.send_request("POST", "/v1/operations", {"type": "kv.put", "key": "first", "value": 1})
    if poll_until(lambda: send_write()[0] == 200, 90):
        return []
    peers = [peer["name"] for peer in tablet.get_status()["peers"]]
    return [f"after 90 s a write returns {send_write()}; peers: {peers}; {tablet.describe_status()}"]


run_scenario(check_first_view)
