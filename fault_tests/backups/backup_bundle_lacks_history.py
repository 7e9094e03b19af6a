"""O7, O8 and "Backup and restore": a bundle that `kumo bundle export FILE` wrote on a hub must restore the data.

One of three hubs is wiped as in "Replace a hub". Its periodic backup then runs again, with the same FILE.
Trigger: the backup runs once the hub is `ready` and `current`, while it still fetches old history at 16 Mbit/s.
With `--no-peer`, it runs while the wiped hub has reached no peer.
Control: the backup runs once the hub lists no problem.
"""

import shutil
import sys

from fault_tests.harness.aging import wait_for_snapshot, write_filler_entries
from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until, wait_until


def check_backup(root):
    hubs = start_hubs(root, 3)
    hub, backup_path = hubs[0], root / "backup.kumo"
    receipt = change_stock(hub, "stock.receive", 100)
    write_filler_entries(hub, 70_000, value_bytes=400, key_count=100)
    wait_for_snapshot(hubs, 65_536)
    hub.put_value("after-snapshot", wait="confirmed", timeout_ms=40000)
    log_step("first backup:", hub.capture_command("bundle", "export", backup_path))
    proxies = [Proxy(other.peer_port, 2_000_000, site=other.site) for other in hubs]
    stop_nodes(hubs)
    shutil.rmtree(hub.directory / "data")
    if "--no-peer" in sys.argv and not IS_CONTROL:
        hub.start_process(peers=[])
    else:
        for other in hubs:
            other.start_process(peers=[proxy for proxy in proxies if proxy.site != other.site])
        hub.run_command("status", "--wait")
        wait_until(lambda: hub.get_status()["confirmer_state"] == "current", "the hub to be current")
    if IS_CONTROL:
        wait_until(lambda: not hub.get_status()["problems"], "an empty list of problems", 100)
    log_step(hub.describe_status())
    log_step("second backup:", hub.capture_command("bundle", "export", backup_path, check=False))

    stop_nodes(hubs)
    shutil.rmtree(hub.reboot_machine().directory / "data")
    result = hub.start_process(peers=[]).capture_command("bundle", "import", backup_path, check=False)
    if poll_until(lambda: hub.find_receipt(receipt["id"]).get("status") == "confirmed", 15):
        return []
    return [f"the backup of {backup_path.stat().st_size} bytes restores nothing; import: {result}"]


run_scenario(check_backup)
