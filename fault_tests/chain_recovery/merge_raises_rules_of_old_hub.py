"""A merge raises the rules only if no hub of the chosen chain is too old for them.

A database of 0.3.0 is upgraded and raised after its backup. The three hubs are restored, and two of them run 0.3.0 again. The
merge of a tablet's bundle must name those, and succeed once they are upgraded. With --control, all are upgraded first.
"""

from fault_tests.harness.operators_support import *

OLD_BINARY = os.environ["KUMO_BINARY_2DEE6307"]


def restart_node(node, binary):
    node.stop_process().binary = binary
    node.start_process().wait_until_ready()


def check_merge(root):
    use_binary(OLD_BINARY)
    hub, *other_hubs = hubs = start_hubs(root, 3)
    tablet = start_device(root, "tablet", hubs)
    wait_for_automatic_writes(*hubs, tablet)
    for node in hubs:
        back_up_hub(node, root / f"{node.name}-backup")
    for node in *hubs, tablet:
        restart_node(node, BINARY)
    raise_rules(hub)
    (receipt,) = write_confirmed(tablet, build_movement("receive", 5))
    disconnect_device(tablet)
    tablet.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    for node in hubs:
        replace_directory(node.reboot_machine(), root / f"{node.name}-backup")
    for node in hubs:
        node.binary = BINARY if IS_CONTROL or node is hub else OLD_BINARY
        node.start_process()
    resume_hubs(hubs)
    add_checkpoints(hub, 3)
    merge_bundle = lambda: hub.run_command("recover", "choose-chain", bundle_path, "--yes", check=False)
    if not IS_CONTROL:
        result = merge_bundle()
        if result.returncode == 0 or not all(node.name in result.stderr for node in other_hubs):
            return [f"expected a refusal that names the old hubs, got {result}: {other_hubs[0].describe_status()}"]
        add_checkpoints(other_hubs[0], 1)
        for node in other_hubs:
            restart_node(node, BINARY)
    wait_until(lambda: merge_bundle().returncode == 0, "the merge")
    actual = hub.get_status()["rules_version"], get_receipt(hub, receipt["id"])["outcome"]
    return [] if actual == (6, "applied") else [f"expected rules 6 and an applied write, got {actual}"]


run_scenario(check_merge)
