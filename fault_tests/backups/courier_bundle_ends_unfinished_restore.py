"""runbooks7: A courier's bundle lifts the guard of a partly imported backup.

`--control` leaves the import of the courier's bundle out.
"""

from fault_tests.harness.runbooks_support import (
    IS_CONTROL,
    create_device,
    create_hubs,
    log_step,
    poll_until,
    replace_machine,
    run_scenario,
)


def check_guard(root):
    (hub,) = create_hubs(root, 1)
    device = create_device(root, "tablet", [hub])
    device.change_stock("stock.receive", 100)
    device.stop_process().start_offline().wait_until_readable()
    device.put_value("offline")
    device.run_command("bundle", "export", root / "north.kumo")
    device.stop_process()
    for _ in range(6):
        hub.write_many(1000, value_bytes=200)
    hub.change_stock("stock.issue", 60)
    backup_path, truncated_path = root / "backup.kumo", root / "truncated.kumo"
    hub.run_command("bundle", "export", backup_path)
    truncated_path.write_bytes(backup_path.read_bytes()[: backup_path.stat().st_size // 2])

    replace_machine(hub)
    log_step(hub.run_command("bundle", "import", truncated_path, check=False))
    log_step(hub.describe_status())
    if not IS_CONTROL:
        log_step(hub.run_command("bundle", "import", root / "north.kumo", check=False))
    trust_arguments = ["confirmer", "trust-disk", "--accept-data-loss"]
    if not poll_until(lambda: hub.run_command(*trust_arguments, check=False)[0] == 0, 8):
        return []
    hub.wait_until_ready().put_value("after-restore", wait=True)
    stock = hub.get_confirmed_stock()
    output = hub.run_command("bundle", "import", backup_path, check=False)[1]
    return [f"trust-disk succeeded on a partial backup; the confirmed stock is {stock}, not 40; {output}"]


run_scenario(check_guard)
