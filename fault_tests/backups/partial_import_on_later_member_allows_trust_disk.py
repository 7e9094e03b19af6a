"""Like partial_import_on_later_hub_allows_trust_disk.py, but only the truncated file enrols the importer, hub-03."""

import time

from fault_tests.harness.deployment import start_device, start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until


def run_test(root):
    hubs, backup_directory = start_hubs(root, 3), root / "backup"
    backup_directory.mkdir()
    change_stock(hubs[0], "stock.receive", 100)
    hubs[0].run_command("bundle", "export", backup_directory)
    later_hub = start_device(root, "hub-03", hubs)
    hubs[0].add_member(later_hub, "writer", "confirmer", "admin")
    change_stock(hubs[0].wait_until_ready(), "stock.receive", 100)
    hubs[0].run_command("bundle", "export", backup_directory)
    hubs.append(later_hub)
    stop_nodes(hubs)
    for hub in hubs:
        hub.wipe_data().reboot_machine().start_process(peers=hubs)

    importer, path = hubs[0] if IS_CONTROL else later_hub, max(backup_directory.glob("*.kumo"))
    content = path.read_bytes()
    path.write_bytes(content[:-100])
    log_step("import:", importer.capture_command("bundle", "import", backup_directory, check=False))
    checkpoint_count = importer.get_status()["checkpoint_count"]
    wait_until(
        lambda: all(hub.get_status()["checkpoint_count"] == checkpoint_count for hub in hubs[:3]),
        "equal checkpoint counts",
    )
    time.sleep(6)
    for hub in hubs:
        exit_code, output = hub.capture_command("confirmer", "trust-disk", "--accept-data-loss", check=False)
        log_step(f"trust-disk on {hub.name}:", exit_code, output[:100])
    time.sleep(2)

    path.write_bytes(content)
    log_step("complete import:", importer.capture_command("bundle", "import", backup_directory, check=False))
    if poll_until(
        lambda: hubs[0].get_status()["state"] == "ready" and hubs[0].sum_stock("confirmed") == 200,
        15,
        ignore=CONNECTION_ERRORS,
    ):
        return []
    return [
        f"the hubs confirmed over the backup; the confirmed stock is {hubs[0].sum_stock('confirmed')}, expected 200"
    ]


run_scenario(run_test)
