"""One item of `/v1/conflict-groups` previews every line of every conflict, so its page and the node's memory have no limit (H13, G37).

`--memory` checks the growth of the peak memory for a group of 1,600 waybills. Its control has 50.
"""

import contextlib
import http.client
import sys
import urllib.parse
from pathlib import Path

from fault_tests.harness.stress_support import SetupError, run_check, start_cluster, wait_until

HUB, DEVICE = "hub-00", "device-0000"
WAYBILL_COUNT, LINE_COUNT = 800, 1000
# A page ends at 8 MiB, after an item that may have 8 MiB of conflicts itself.
MAX_PAGE_MIB = 32
CHECKS_MEMORY, MAX_GROWTH_MIB = "--memory" in sys.argv, 28
if CHECKS_MEMORY:
    sys.argv.remove("--memory")
    WAYBILL_COUNT = 50 if "--control" in sys.argv else 1600


def check_page(is_control):
    with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
        items = [f"i{index}" for index in range(LINE_COUNT)]
        receipts = cluster.write_operations(
            HUB, [{"type": "stock.receive", "site": "depot", "item": item, "quantity": WAYBILL_COUNT} for item in items]
        )
        wait_until(lambda: cluster.is_confirmed(DEVICE, receipts["items"][-1]["id"]), "the stock on the device")
        cluster.run_command("partition", DEVICE)
        lines = [{"item": item, "quantity": 1} for item in items]
        receipts = cluster.write_operations(
            DEVICE,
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
        )
        cluster.write_operation(
            HUB,
            {"type": "stock.issue", "site": "depot", "item": items[0], "quantity": WAYBILL_COUNT},
            "?wait=confirmed",
        )
        cluster.run_command("heal")
        wait_until(lambda: cluster.is_confirmed(DEVICE, receipts["items"][-1]["id"]), "the merge")
        if CHECKS_MEMORY:
            wait_until(lambda: cluster.get_memory_mib(DEVICE, "VmRSS") < 70, "the release of the merge's memory")
            # This resets the peak.
            Path(f"/proc/{cluster.nodes[DEVICE]['pid']}/clear_refs").write_text("5")
        node, memory_before_mib = cluster.nodes[DEVICE], cluster.get_memory_mib(DEVICE)
        path = "/v1/conflicts?limit=1000" if is_control and not CHECKS_MEMORY else "/v1/conflict-groups?limit=1"
        address = urllib.parse.urlsplit(node["api_url"])
        with contextlib.closing(http.client.HTTPConnection(address.hostname, address.port, timeout=120)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {node['token']}"})
            response = connection.getresponse()
            page_mib = len(response.read()) >> 20
        if response.status != 200:
            raise SetupError(f"{path} answered {response.status}")
        description = f"{path} returned {page_mib} MiB, and the device's peak memory went from {memory_before_mib} to {cluster.get_memory_mib(DEVICE)} MiB"
        print(description)
        if CHECKS_MEMORY:
            return [description] if cluster.get_memory_mib(DEVICE) - memory_before_mib > MAX_GROWTH_MIB else []
        return [description] if page_mib > MAX_PAGE_MIB else []


if __name__ == "__main__":
    run_check(check_page, __doc__)
