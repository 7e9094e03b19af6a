"""A site index grows with the bytes of its entries (G37): it stores a waybill's note once.

200 waybills of 200 lines have notes of 1,000 bytes, which is 200 KB in all. With --control, each note has 16 bytes.
"""

import os

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

HUB, DEVICE = "hub-00", "device-0000"
WAYBILL_COUNT, LINE_COUNT = 200, 200
# 50 bytes for each line, and 1,000 for each note.
MAX_INDEX_BYTES = WAYBILL_COUNT * (50 * LINE_COUNT + 1000)


def check_size(root):
    note_bytes = 16 if IS_CONTROL else 1000
    with Cluster(root, 1, 1, 1) as cluster:
        site, items = cluster[DEVICE].site, [f"i{index}" for index in range(LINE_COUNT)]
        receipts = [{"type": "stock.receive", "site": site, "item": item, "quantity": 10**6} for item in items]
        waybills = [
            {
                "type": "shipment.dispatch",
                "shipment": f"waybill-{index}",
                "from": site,
                "to": "camp-99",
                "lines": [{"item": item, "quantity": 1} for item in items],
                "note": os.urandom(note_bytes // 2).hex(),
            }
            for index in range(WAYBILL_COUNT)
        ]
        for operations in (receipts, waybills):
            cluster[HUB].write_operations(operations, timeout=180, wait="confirmed")
        confirmed_length = cluster[HUB].get_status()["confirmed_length"]
        # A device extends its site index after every 8,192 confirmed entries.
        cluster[HUB].write_operations(
            [{"type": "kv.put", "key": "key", "value": 1}] * 10_000, timeout=180, wait="confirmed"
        )

        def get_index_bytes():
            paths = list((cluster.directory / "nodes" / DEVICE).glob("data/site-index/*/posting-index/*.v1"))
            is_complete = any(int(path.stem.split("-")[1], 16) >= confirmed_length for path in paths)
            return is_complete and sum(path.stat().st_size for path in paths)

        index_bytes = wait_until(get_index_bytes, "a site index with all waybills", 90, interval=0.2)
        print(f"index_bytes: {index_bytes}")
        return [f"expected an index of at most {MAX_INDEX_BYTES} bytes"] if index_bytes > MAX_INDEX_BYTES else []


if __name__ == "__main__":
    run_scenario(check_size)
