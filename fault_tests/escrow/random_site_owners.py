"""Devices of two camps spend protected stock under random partitions, restarts and upgrades.

No accepted issue may exceed its shelf or be rejected, the planners must stop writing, and upgraded devices that reach
each other must be able to issue the whole shelf. `--mixed=true` starts every node on release 0.4.0, and needs KUMO_BINARY_98B94B5D.
"""

import random
import shutil
import time

from fault_tests.harness.api import get_common_digest
from fault_tests.harness.cluster import Cluster
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import BINARY, OLD_BINARIES, get_option
from fault_tests.harness.scenario import check_condition, log_step, run_scenario
from fault_tests.harness.waiting import poll_until, wait_until

RANDOM = random.Random(int(get_option("seed", 1)))
FIRST_BINARY = OLD_BINARIES["0.4.0"] if get_option("mixed", "false") == "true" else BINARY
SITES, ITEMS = ("camp-00", "camp-01"), ("insulin", "morphine")


def wait_until_idle(cluster):
    def is_idle():
        digest = get_common_digest(cluster.nodes)
        time.sleep(4)
        return digest and digest == get_common_digest(cluster.nodes)

    cluster.run_command("heal")
    check_condition(poll_until(is_idle, 120), "the nodes converge and stop writing")


def restart_node(cluster, node, is_wiped=False):
    cluster.run_command("stop", node)
    if is_wiped:
        shutil.rmtree(node.directory / "data")
    cluster.run_command("start", node, "--node-binary", node.binary)
    poll_until(lambda: node.get_status()["state"] == "ready", 30)


def run_test(root):
    options = ["--node-binary", FIRST_BINARY, *([] if FIRST_BINARY == BINARY else ["--rules-version", 6])]
    with Cluster(root, 1, 2, 5, *options, "--period-entries", get_option("period", 1 << 24)) as cluster:
        hub, shelves, receipts = cluster.hub, {(site, item): 0 for site in SITES for item in ITEMS}, []
        for node in cluster.nodes:
            node.binary = FIRST_BINARY
            node.wait_until_ready()
        for device in cluster.devices:
            if RANDOM.random() < float(get_option("limited", 0.5)):
                hub.write_confirmed({"type": "member.set_sites", "member": device.name, "sites": [device.site]})
        hub.confirm_operations(*map(build_protection, ITEMS))
        wait_until_idle(cluster)
        for _ in range(int(get_option("steps", 120))):
            node, item, choice = RANDOM.choice(cluster.nodes), RANDOM.choice(ITEMS), RANDOM.random()
            site = node.site if node.site in SITES and RANDOM.random() < 0.9 else RANDOM.choice(SITES)
            if choice < 0.5:
                shelf = shelves[site, item]
                quantity = max(1, RANDOM.choice([shelf + 1, shelf, shelf // 2, shelf // 3, shelf // 5]))
                status, body = node.send_operation(build_stock("issue", site, item, quantity))
                log_step(
                    node, "issues", site, item, quantity, "of", shelf, status, body.get("error", {}).get("message")
                )
                if status == 200:
                    receipts.append(body)
                    shelves[site, item] -= quantity
                    if quantity > shelf:
                        return f"{node} issued {quantity} of {shelf} units: {body}"
            elif choice < 0.7:
                quantity = RANDOM.choice([2, 30, 100])
                status, _ = node.send_operation(build_stock("receive", site, item, quantity))
                shelves[site, item] += quantity * (status == 200)
                log_step(node, "receives", site, item, quantity, status)
            elif choice < 0.8:
                side = RANDOM.choice([[node], [other for other in cluster.nodes if other.site == site]])
                log_step("partition", side, cluster.run_command("partition", side).returncode)
            elif choice < 0.88:
                log_step("heal", cluster.run_command("heal").returncode)
            elif choice < 0.96:
                node.binary = BINARY
                log_step("upgrade or restart", node)
                restart_node(cluster, node)
            elif choice < 0.98:
                owner = RANDOM.choice([other for other in cluster.nodes if other.site == site or other.is_hub])
                operation = {"type": "site.set", "site": site, "escrow_owner": owner.name}
                log_step(operation, hub.send_operation(operation)[0])
            else:
                wait_until_idle(cluster)
            time.sleep(RANDOM.choice([0, 0, 0.3, 1.5]))
        wait_until_idle(cluster)
        for node in cluster.nodes:
            if node.binary != BINARY:
                node.binary = BINARY
                restart_node(cluster, node)
        wait_until_idle(cluster)
        if FIRST_BINARY != BINARY:
            wait_until(lambda: hub.send_request("POST", "/v1/rules/upgrade")[0] in (200, 400), "the raise")
            wait_until_idle(cluster)
        time.sleep(10)
        log_step(hub.list_items("/v1/sites"), hub.get_status()["length"], len(receipts))
        rejected = [receipt for receipt in map(hub.get_receipt, receipts) if receipt["outcome"] != "applied"]
        check_condition(not rejected, f"the rejected issues are {rejected}")
        for (site, item), shelf in shelves.items():
            row = hub.get_stock_row(site, item)
            check_condition(row["quantity"] == shelf and not row.get("needs_recount"), f"{row} has {shelf} units")
            if shelf:
                device = RANDOM.choice([device for device in cluster.devices if device.site == site])
                status, body = device.send_operation(build_stock("issue", site, item, shelf))
                check_condition(status == 200, f"{device} issues the whole shelf: {body}")


run_scenario(run_test)
