"""H18: a pruned device gets its cards and recalls from a hub, while a majority of intact hubs is reachable.

One of three hubs gets a new disk, and refetches the history over links of 100 kB/s. A tablet of its site, which has pruned,
can reach every hub, and asks for a recall and another site's card. With --control, the hub only restarts.
"""

import shutil
import signal
import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_reports(cluster):
    hubs = first, second, local_hub = [cluster.create_node(f"hub-{index}", f"depot-{index}") for index in range(3)]
    tablet = cluster.create_node("tablet", local_hub.site)
    roles = {second: ("writer", "confirmer"), local_hub: ("writer", "confirmer"), tablet: ("writer",)}
    cluster.start_database(first, roles, "--planned-hubs", "4")
    row = {"site": "north", "item": "insulin", "lot": "L7"}
    first.write_operation({"type": "stock.receive", **row, "quantity": 100})
    first.write_operation({"type": "stock.issue", **row, "quantity": 30})
    while tablet.send_request("GET", "/v1/history?from=0&limit=1")[0] != 410:
        write_filler_entries(first, 100000, 24)
        cluster.wait_until_synchronized(first, roles)
    wait_until(
        lambda: first.get_status()["confirmed_length"] - first.get_status()["snapshot_length"] < 65536,
        "the newest snapshot",
    )
    write_filler_entries(first, 65536 - first.get_status()["confirmed_length"] % 65536, 1)
    wait_until(
        lambda: all(hub.get_status()["snapshot_length"] == first.get_status()["confirmed_length"] for hub in hubs),
        "the last snapshot",
    )

    local_hub.stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        shutil.rmtree(local_hub.directory / "data")
    cluster.network.rates.update({(node, local_hub): 100000 for node in [first, second, tablet]})
    local_hub.start_process()
    cluster.wait_until_synchronized(first, [local_hub])
    wait_until(
        lambda: [peer["name"] for peer in tablet.get_status()["peers"]] == [local_hub.name],
        "the tablet's link to its site's hub",
    )

    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        recall = tablet.send_request("GET", "/v1/reports/recall?item=insulin&lot=L7", timeout=100)
        card = tablet.send_request("GET", "/v1/stock-card?site=north&item=insulin", timeout=100)
        if recall[1].get("has_all_outflows") and card[0] == 200:
            return []
        time.sleep(2)
    print(local_hub.describe_status())
    return [f"after 45 s, the recall is {recall}, and the card is {card}"]


run_mesh_scenario(check_reports)
