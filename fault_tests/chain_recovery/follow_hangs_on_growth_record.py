"""O20, O22: `recover follow --merge-later` must move a hub to a device's chain ("move the hubs instead").

Five hubs are restored from a backup, and confirm more entries than the device's chain has.
Trigger: the database was created with the default plan, as every 0.1.0 database was, and has `planned_hubs = 5`.
Control: it was created with `--planned-hubs 5`.
"""

import subprocess

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.deployment import start_device, start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario


def check_follow(root):
    hubs = start_hubs(root, 5, init_arguments=["--planned-hubs", "5"] if IS_CONTROL else [])
    hub, tablet = hubs[0], start_device(root, "tablet", hubs)
    for other in hubs:
        other.add_setting("planned_hubs = 5")
    back_up_hubs(hubs)
    tablet.wait_until_ready().put_value("device-chain", wait="confirmed", timeout_ms=40000)
    tablet.stop_process()
    restore_hubs(hubs)
    write_filler_entries(hub, 50, key_count=1000)
    stop_nodes(hubs)
    tablet.start_process(peers=[]).wait_until_ready(needs_quorum=False)
    try:
        log_step(
            hub.capture_command("recover", "follow", "--peer", tablet.address, "--merge-later", "--yes", timeout=90)[1]
        )
    except subprocess.TimeoutExpired:
        return [
            f"recover follow printed nothing and did not end within 90 s; the chain has {tablet.get_status()['confirmed_length']} entries"
        ]
    return []


run_scenario(check_follow)
