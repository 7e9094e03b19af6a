"""O7, O8, O11: importing a complete backup bundle on a wiped only hub must restore its history.

The steps are those of "Backup and restore": start the hub, import the bundle, and run `trust-disk --accept-data-loss`.
Trigger: a tablet that joined through a snapshot reconnects by itself before the import.
Control: it reconnects after the import.
"""

import shutil

from fault_tests.harness.aging import wait_for_snapshot, write_filler_entries
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import trust_disks
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until, wait_until


def check_restore(root):
    [hub] = hubs = start_hubs(root, 1, init_arguments=["--planned-hubs", "1"])
    receipt = change_stock(hub, "stock.receive", 100)
    write_filler_entries(hub, 70_000, key_count=1000)
    wait_for_snapshot(hubs, 65_536)
    tablet = start_device(root, "tablet", hubs)
    hub.run_command("bundle", "export", root / "backup.kumo")
    shutil.rmtree(hub.reboot_machine().directory / "data")
    if IS_CONTROL:
        tablet.stop_process()
    hub.start_process()
    if not IS_CONTROL:
        wait_until(lambda: hub.get_status()["checkpoint_count"], "the tablet's checkpoints on the hub")
    log_step(hub.capture_command("bundle", "import", root / "backup.kumo")[1])
    if IS_CONTROL:
        tablet.start_process()
    trust_disks(hubs)
    read_card = lambda: hub.send_request("GET", "/v1/stock-card?site=depot&item=insulin")
    if poll_until(lambda: read_card()[0] == 200, 75):
        return []
    return [
        f"the history is not restored: stock card {read_card()}; receipt {hub.find_receipt(receipt['id'])}; {hub.describe_status()}"
    ]


run_scenario(check_restore)
