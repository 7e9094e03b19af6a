"""R1: if the leader lacks the writer role, only one fixed other hub reconciles, even while that hub is down.

Of three hubs, the leader has no `writer` role. The script finds the hub that reconciles, stops it, and merges another
concurrent count. `--control` stops the third hub instead.
"""

import contextlib
import json
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def run_test(cluster):
    nodes = cluster.nodes
    hubs, (issuer, counter) = {node.name: node for node in nodes[:3]}, nodes[3:]
    leader = hubs[wait_until(lambda: nodes[0].get_json("/v1/status")["leader"], "a leader")]
    [member] = [member for member in nodes[0].list_items("/v1/members") if member["name"] == leader.name]
    member["roles"].remove("writer")
    wait_until(lambda: nodes[0].call_api("POST", "/v1/members", member), "the change of the leader's roles")

    def merge_concurrent_count(item):
        """Returns the name of the hub that reconciles `item` within 40 s, or None."""
        issuer.write_operation(build_stock("receive", "camp", item, 100))
        wait_until(
            lambda: counter.get_stock_row("camp", item, view="confirmed")["quantity"],
            "the receipt on the counting device",
        )
        cluster.run_command("partition", issuer.name)
        issuer.write_operation(build_stock("issue", "camp", item, 30))
        # Timestamps have a resolution of 1 s, and the estimate is 70 only if the count's is the later one.
        time.sleep(3)
        counter.write_count("camp", item, 70, lists_emptied=False)
        cluster.run_command("heal")
        wait_until(lambda: leader.get_stock_row("camp", item, view="confirmed")["quantity"] == 40, "the merge")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: leader.get_stock_row("camp", item, view="confirmed")["quantity"] == 70, "", timeout=40)
            return [
                entry["writer"] for entry in leader.list_items("/v1/history") if "stock.reconcile" in json.dumps(entry)
            ][-1]

    for node in (issuer, counter):
        wait_until(lambda: node.get_json("/v1/status")["quorum"], f"a quorum on {node.name}")
    reconciler_name = merge_concurrent_count("rice")
    if reconciler_name is None:
        raise RuntimeError("no hub has reconciled the first row")
    if reconciler_name == leader.name:
        print("the leader reconciles without the writer role")
        return []
    [other_name] = set(hubs) - {leader.name, reconciler_name}
    cluster.run_command("stop", other_name if IS_CONTROL else reconciler_name)
    second_name = merge_concurrent_count("beans")
    status = leader.get_json("/v1/status")
    if status["leader"] != leader.name or not status["quorum"]:
        raise RuntimeError(f"the leader has changed: {status['leader']}")
    print(f"leader: {leader.name}; first row reconciled by {reconciler_name}; second row by {second_name}")
    print("second row:", leader.get_stock_row("camp", "beans"))
    return [] if second_name else ["no hub has reconciled the second row"]


def start_cluster(root):
    with Cluster(root, 3, 2, 2) as cluster:
        return run_test(cluster)


run_scenario(start_cluster)
