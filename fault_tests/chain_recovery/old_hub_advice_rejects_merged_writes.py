"""Joining two chains keeps the confirmed writes of both (docs/operations.md, "Two confirmed chains").

A database of 0.3.0 is upgraded and raised after its backup, and hub-2 then issues 30. That hub is destroyed, and the other
two are restored. The merge of a tablet's bundle is refused with `old_hub`, and the operator removes hub-2, as it advises.
With --control, the operator demotes it instead.
"""

from fault_tests.harness.operators_support import *

OLD_BINARY = os.environ["KUMO_BINARY_2DEE6307"]


def upgrade_node(node):
    node.stop_process().binary = BINARY
    node.start_process().wait_until_ready()


def check_merge(root):
    use_binary(OLD_BINARY)
    hub, other_hub, lost_hub = hubs = start_hubs(root, 3)
    tablet = start_device(root, "tablet", hubs)
    wait_for_automatic_writes(*hubs, tablet)
    for node in hubs:
        back_up_hub(node, root / f"{node.name}-backup")
    for node in *hubs, tablet:
        upgrade_node(node)
    raise_rules(hub)
    write_confirmed(hub, build_movement("receive", 100))
    wait_until_synchronized(*hubs)
    (receipt,) = write_confirmed(lost_hub, build_movement("issue", 30))
    wait_until_synchronized(*hubs, tablet)
    disconnect_device(tablet)
    tablet.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    for node in hubs:
        replace_directory(node.reboot_machine(), root / f"{node.name}-backup")
    for node in hub, other_hub:
        node.start_process()
    resume_hubs([hub, other_hub])
    add_checkpoints(hub, 3)
    merge_bundle = lambda: hub.run_command("recover", "choose-chain", bundle_path, "--yes", check=False)
    print(result := merge_bundle())
    if result.returncode:
        if IS_CONTROL or "demote" in result.stderr:
            hub.run_command("member", "add", lost_hub.public_key, "--name", lost_hub.name, "--role=writer", "--demote")
        else:
            print(hub.run_command("member", "remove", lost_hub.name))
        wait_until(lambda: merge_bundle().returncode == 0, "the merge")
    wait_for_automatic_writes(hub, other_hub)
    actual, rows = get_receipt(hub, receipt["id"]), hub.list_items("/v1/stock?view=confirmed")
    return [] if actual["outcome"] == "applied" else [f"the confirmed issue is {actual}; the shelf has 70: {rows}"]


run_scenario(check_merge)
