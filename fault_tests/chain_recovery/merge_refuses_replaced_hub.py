"""Joining two chains keeps the confirmed writes of a hub that was replaced under its name after the backup.

After the backup, `hub-2` issues 30 of 100 units and is lost. The admin removes it, and enrols a new `hub-2`, which gets an
automatic share. The other hubs are restored, and the operator merges the new hub's bundle, following each error's advice.
With --control, the replacement gets another name.
"""

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    wait_for_automatic_writes,
)
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def check_merge(root):
    *hubs, old_hub = start_proxied_hubs(root, 3)
    hubs[0].confirm_operations(build_movement("receive", 100))
    for hub in hubs:
        back_up_hub(hub, root / f"{hub.name}-backup")
    (receipt,) = old_hub.wait_until_ready().confirm_operations(build_movement("issue", 30))
    old_hub.stop_process()
    hubs[0].run_command("member", "remove", "hub-2")
    (root / "replacement").mkdir()
    new_hub = start_proxied_device(root / "replacement", "hub-3" if IS_CONTROL else "hub-2", hubs)
    hubs[0].add_member(new_hub, "writer", "confirmer", "admin")
    wait_until(lambda: new_hub.get_status()["confirmer_state"] == "current", "confirmer_state current")
    hubs[0].confirm_operations({"type": "item.set", "item": "vaccine", "protected": True})
    hubs[0].confirm_operations(build_movement("receive", 100, item="vaccine"))
    wait_for_automatic_writes(*hubs, new_hub)
    disconnect_device(new_hub)
    new_hub.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    for hub in hubs:
        hub.stop_process().restore_backup(root / f"{hub.name}-backup")
    for hub in hubs:
        hub.start_process()
    resume_hubs(hubs)
    add_checkpoints(hubs[0], 3)
    merge_bundle = lambda: hubs[0].run_command("recover", "choose-chain", bundle_path, "--yes", check=False)
    if (result := merge_bundle()).returncode:
        print(result.stderr)
        if "--demote" in result.stderr:
            hubs[0].run_command("member", "add", old_hub.public_key, "--name=hub-2", "--role=writer", "--demote")
        else:
            hubs[0].run_command("member", "remove", "hub-2")
        result = merge_bundle()
    print(result.stdout, result.stderr, hubs[0].list_items("/v1/members?view=confirmed", limit=10000))
    (row,) = hubs[0].list_items("/v1/stock?site=north&item=insulin&view=confirmed", limit=10000)
    merged_receipt = hubs[0].find_receipt(receipt["id"])
    if result.returncode == 0 and merged_receipt["outcome"] == "applied" and row["quantity"] == 70:
        return []
    return [f"expected 70 units and an applied issue, got {row} and {merged_receipt}"]


run_scenario(check_merge)
