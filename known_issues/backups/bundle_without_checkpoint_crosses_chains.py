"""The bundle of an intact device of another chain must not carry its write to the chosen chain.

Trigger: the device installed a snapshot and went offline before the next checkpoint, so it stores no checkpoint.
Control: it received one more checkpoint.
"""

from backups_support import (
    IS_CONTROL,
    back_up_hubs,
    create_device,
    create_hubs,
    log_step,
    poll_until,
    restore_hubs,
    run_scenario,
    wait_for_snapshot,
    wait_until_synchronized,
)


def check_import(root):
    (hub,) = hubs = create_hubs(root, 1)
    tablet = create_device(root, "tablet", hubs).stop_process()
    back_up_hubs(hubs)
    hub.change_stock("stock.receive", 100)
    hub.write_many(70_000)
    wait_for_snapshot(hubs, 70_000)
    if IS_CONTROL:
        hub.put_value("next", wait=True)
    wait_until_synchronized([hub, tablet.start_process()])
    receipt = (
        tablet.stop_process()
        .start_offline()
        .wait_until_readable()
        .change_stock("stock.issue", 100, wait=False)
    )
    restore_hubs(hubs)
    for _ in range(30):
        hub.put_value("chosen", wait=True)
    tablet.run_command("bundle", "export", root / "tablet.kumo")
    log_step(hub.run_command("recover", "choose-chain", root / "tablet.kumo", "--yes", check=False))
    log_step(hub.run_command("bundle", "import", root / "tablet.kumo", check=False))
    if poll_until(lambda: hub.get_receipt(receipt["id"]).get("status") == "confirmed", 3):
        return [
            f"the issue is confirmed without the receipt of stock that it had seen: {hub.get_receipt(receipt['id'])}"
        ]


run_scenario(check_import)
