"""Changes members, roles and site limits after a hub's backup, restores the hub, and merges the abandoned chain.

Usage: python3 -m fault_tests.chain_recovery.random_membership_merge --seed 1. The restored hub changes no member, so the merge must reproduce the
members, the limits and every outcome. With --reuse-names, a new key can get the name of a removed one.
"""

import argparse
import random

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.operations import build_movement
from fault_tests.harness.recovery import back_up_hub, follow_chain, restore_only_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.workload import compare_views

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--reuse-names", action="store_true")
parser.add_argument("--no-limits", action="store_true")
OPTIONS = parser.parse_args()
RANDOM = random.Random(OPTIONS.seed)


def check_merge(root):
    (hub,) = start_proxied_hubs(root)
    witness, entries = start_proxied_device(root, "witness", [hub]), {}
    roles = {start_proxied_device(root, f"device-{index}", [hub]): ["writer"] for index in range(3)}
    for step in range(36):
        if step == 8:
            back_up_hub(hub, root / "backup")
        members = [node for node in roles if roles[node]]
        admin = RANDOM.choice([hub, *(node for node in members if "admin" in roles[node])]).wait_until_ready()
        node, kind = RANDOM.choice([node for node in roles if node is not admin]), RANDOM.randrange(8)
        is_name_free = all(other.name != node.name for other in members)
        print(step, admin.name, node.name, kind, roles[node])
        if kind == 0 and roles[node]:
            admin.run_command("member", "remove", node.name)
            roles[node] = []
        elif kind < 3 and (roles[node] or is_name_free):
            new_roles = RANDOM.choice([["writer"], ["writer", "admin"], ["reader"]])
            arguments = [
                "member",
                "add",
                node.public_key,
                "--name",
                node.name,
                *(f"--role={role}" for role in new_roles),
            ]
            admin.run_command(*arguments, *([] if roles[node] else ["--readmit"]))
            roles[node] = new_roles
            node.stop_process().start_process()
        elif kind == 3 and len(roles) < 7:
            (root / str(step)).mkdir()
            name = node.name if OPTIONS.reuse_names and is_name_free else f"device-{step + 10}"
            roles[start_proxied_device(root / str(step), name, [hub])] = ["writer"]
        elif kind == 4 and not OPTIONS.no_limits:
            sites = RANDOM.choice([{}, {"sites": ["north"]}, {"sites": ["south"]}])
            admin.confirm_operations({"type": "member.set_sites", "member": node.name, **sites})
        members = [node for node in roles if roles[node]]
        wait_until_synchronized([hub, *members])
        for node in members:
            code, body = node.send_operations([build_movement("receive", 1)], wait="confirmed")
            if code == 200 and step >= 8:
                entries[body["items"][0]["id"]] = step, node.name, body["items"][0]["outcome"]
    wait_until_synchronized([hub, witness])

    def read_members():
        paths = "members", "site-rights"
        return {path: set(map(str, hub.list_items(f"/v1/{path}?view=confirmed", limit=10000))) for path in paths}

    expected = read_members()
    for node in [witness, *roles]:
        node.set_connected(False)
    restore_only_hub(hub, root / "backup")
    add_checkpoints(hub, RANDOM.choice([1, 200]))
    witness.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    if (result := hub.run_command("recover", "choose-chain", bundle_path, "--yes", check=False)).returncode:
        return [result.stderr]
    violations = compare_views(expected, read_members())
    for entry_id, entry in entries.items():
        if (receipt := hub.find_receipt(entry_id)).get("outcome") != entry[2]:
            violations.append(f"{entry} has the reason {receipt.get('reason', receipt)}")
    for node, node_roles in roles.items():
        if node_roles and (result := follow_chain(node.stop_process(), hub, check=False)).returncode:
            violations.append(f"{node.name}: {result.stderr}")
    return violations


run_scenario(check_merge)
