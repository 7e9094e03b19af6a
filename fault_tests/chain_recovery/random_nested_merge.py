"""Splits a database into three chains, merges them in succession, and lets every node follow the chosen one.

Usage: python3 -m fault_tests.chain_recovery.random_nested_merge --seed 1. The seed decides whether the third chain is first merged into the second,
which tablets prune, and when each node follows. Each write must count once, and a demotion on the chosen chain must stay.
"""

import argparse
import json
import random
import signal

from fault_tests.harness.aging import extend_chain, prune_history
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.recovery import export_bundle, take_over
from fault_tests.harness.waiting import poll_until

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
RANDOM = random.Random(parser.parse_args().seed)


def check_merges(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    tablets = [cluster.create_node(f"tablet-{index}", f"camp-{index}") for index in range(3)]
    laptop, sides, items, violations = cluster.create_node("laptop"), list(zip(hubs, tablets)), [], []
    roles = dict.fromkeys([*tablets, laptop], ("writer",)) | dict.fromkeys(hubs[1:], ("writer", "admin"))
    cluster.start_database(hubs[0], roles)
    laptop.stop_process(signal.SIGKILL)
    is_nested, follows_early, merges_later = (RANDOM.random() < 0.6 for _ in range(3))
    pruned_indexes = [index for index in (1, 2) if RANDOM.random() < 0.6]
    print(f"{is_nested=} {follows_early=} {merges_later=} {pruned_indexes=}", flush=True)

    def write_item(node, wait="confirmed"):
        items.append(f"item-{len(items)}")
        node.write_operation({"type": "stock.receive", "site": "depot", "item": items[-1], "quantity": 1}, wait=wait)

    def run_command(node, *arguments):
        result = node.run_command(*map(str, arguments), "--yes", check=False)
        print(f"{node} {arguments[:2]}: {result.returncode} {result.stdout[-300:]} {result.stderr[-500:]}", flush=True)
        if result.returncode:
            violations.append(f"{arguments[:2]} failed on {node}: {result.stderr}")

    def follow_chain(node, hub, *flags):
        node.stop_process()
        run_command(node, "recover", "follow", "--peer", f"127.0.0.1:{hub.peer_port}", *flags)

    for index in range(3):
        cluster.network.partition_nodes(sides[index], sides[index - 1])
    codes = [take_over(hub) for hub in hubs[1:]]
    for node in hubs + tablets:
        for code in codes:
            node.run_command("recover", "accept", code, "--yes")
        restart_node(node)
    hubs[0].wait_until_ready()
    hubs[0].set_roles(laptop, "reader")
    for index, (hub, tablet) in enumerate(sides):
        hub.wait_until_ready()
        extend_chain(hub, RANDOM.choice([1, 30, 100]))
        write_item(tablet)
        if index in pruned_indexes:
            prune_history(cluster, hub, [tablet], hub.get_status()["confirmed_length"])
        write_item(tablet)
    paths = {}
    for hub, tablet in sides[1:]:
        paths[hub] = export_bundle(hub)
        hub.set_roles(laptop, "writer", "admin")
        write_item(tablet)
        cluster.network.partition_nodes([tablet], [hub])
        write_item(tablet, wait=None)
        paths[tablet] = export_bundle(tablet)
    hubs[2].stop_process()
    if is_nested:
        run_command(hubs[1], "recover", "choose-chain", paths[hubs[2]], paths[tablets[2]])
        if follows_early:
            follow_chain(tablets[2], hubs[1])
            cluster.network.blocked -= {(tablets[2], hubs[1]), (hubs[1], tablets[2])}
            tablets[2].start_process()
            tablets[2].wait_until_ready()
            write_item(tablets[2])
        paths[hubs[1]] = export_bundle(hubs[1])
    else:
        run_command(hubs[0], "recover", "choose-chain", paths[hubs[2]], paths[tablets[2]])
    hubs[1].stop_process()
    if merges_later:
        # A device refuses to follow a chain that lacks entries which it has pruned.
        if 1 in pruned_indexes:
            run_command(hubs[0], "recover", "choose-chain", paths[hubs[1]])
        follow_chain(tablets[1], hubs[0], "--merge-later")
        (paths[tablets[1]],) = tablets[1].directory.glob("unmerged-*.kumo")
    run_command(hubs[0], "recover", "choose-chain", paths[hubs[1]], paths[tablets[1]])
    run_command(hubs[0], "recover", "choose-chain", paths[hubs[2]], paths[tablets[2]])
    for node in [*hubs[1:], *tablets[1 + merges_later :]]:
        follow_chain(node, hubs[0])
    if violations:
        return violations
    cluster.network.heal_partitions()
    for node in hubs[1:] + tablets[1:]:
        node.start_process()
    cluster.wait_until_synchronized(hubs[0], hubs + tablets)
    for node in hubs + tablets:
        write_item(node)
    for item in items:
        if (row := hubs[0].get_stock_row("depot", item))["quantity"] != 1:
            violations.append(f"{item} has the row {row}")
    if (member := hubs[0].get_members(view="confirmed")["laptop"])["roles"] != ["reader"]:
        violations.append(f"the demoted laptop is {member}")
    if not poll_until(lambda: len({json.dumps(node.get_body("/v1/digest")) for node in hubs + tablets}) == 1, 20):
        violations.append("the digests differ")
    return violations


run_mesh_scenario(check_merges)
