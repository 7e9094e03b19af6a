"""One item of `/v1/conflict-groups` previews every line of every conflict, so its page and the node's memory have no limit (H13, G37).

`--memory` checks the growth of the peak memory for a group of 1,600 waybills. Its control has 50.
"""

import contextlib
import http.client
import sys
from pathlib import Path

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

HUB, DEVICE = "hub-00", "device-0000"
WAYBILL_COUNT, LINE_COUNT = 800, 1000
# A page ends at 8 MiB, after an item that may have 8 MiB of conflicts itself.
MAX_PAGE_MIB = 32
CHECKS_MEMORY, MAX_GROWTH_MIB = "--memory" in sys.argv, 28
if CHECKS_MEMORY:
    sys.argv.remove("--memory")
    WAYBILL_COUNT = 50 if IS_CONTROL else 1600


def check_page(root):
    with Cluster(root, 1, 1, 1) as cluster:
        items = [f"i{index}" for index in range(LINE_COUNT)]
        receipts = cluster[HUB].write_operations(
            [{"type": "stock.receive", "site": "depot", "item": item, "quantity": WAYBILL_COUNT} for item in items],
            timeout=180,
        )
        wait_until(
            lambda: cluster[DEVICE].is_confirmed(receipts[-1]["id"]), "the stock on the device", 90, interval=0.2
        )
        cluster.run_command("partition", DEVICE)
        lines = [{"item": item, "quantity": 1} for item in items]
        receipts = cluster[DEVICE].write_operations(
            [
                {
                    "type": "shipment.dispatch",
                    "shipment": f"waybill-{index}",
                    "from": "depot",
                    "to": "camp",
                    "lines": lines,
                }
                for index in range(WAYBILL_COUNT)
            ],
            timeout=180,
        )
        cluster[HUB].write_operation(
            {"type": "stock.issue", "site": "depot", "item": items[0], "quantity": WAYBILL_COUNT}, wait="confirmed"
        )
        cluster.run_command("heal")
        wait_until(lambda: cluster[DEVICE].is_confirmed(receipts[-1]["id"]), "the merge", 90, interval=0.2)
        if CHECKS_MEMORY:
            wait_until(
                lambda: cluster[DEVICE].get_memory_mib("VmRSS") < 70,
                "the release of the merge's memory",
                90,
                interval=0.2,
            )
            # This resets the peak.
            Path(f"/proc/{cluster[DEVICE].get_process_id()}/clear_refs").write_text("5")
        node, memory_before_mib = cluster[DEVICE], cluster[DEVICE].get_memory_mib()
        path = "/v1/conflicts?limit=1000" if IS_CONTROL and not CHECKS_MEMORY else "/v1/conflict-groups?limit=1"
        with contextlib.closing(http.client.HTTPConnection(node.host, node.api_port, timeout=120)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {node.token}"})
            response = connection.getresponse()
            page_mib = len(response.read()) >> 20
        if response.status != 200:
            raise RuntimeError(f"{path} answered {response.status}")
        description = f"{path} returned {page_mib} MiB, and the device's peak memory went from {memory_before_mib} to {cluster[DEVICE].get_memory_mib()} MiB"
        print(description)
        if CHECKS_MEMORY:
            return [description] if cluster[DEVICE].get_memory_mib() - memory_before_mib > MAX_GROWTH_MIB else []
        return [description] if page_mib > MAX_PAGE_MIB else []


if __name__ == "__main__":
    run_scenario(check_page)
