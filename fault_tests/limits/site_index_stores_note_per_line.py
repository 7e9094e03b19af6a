"""A site index grows with the bytes of its entries (G37): it stores a waybill's note once.

200 waybills of 200 lines have notes of 1,000 bytes, which is 200 KB in all. With --control, each note has 16 bytes.
"""

import os

from fault_tests.harness.stress_support import run_check, start_cluster, wait_until

HUB, DEVICE = "hub-00", "device-0000"
WAYBILL_COUNT, LINE_COUNT = 200, 200
# 50 bytes for each line, and 1,000 for each note.
MAX_INDEX_BYTES = WAYBILL_COUNT * (50 * LINE_COUNT + 1000)


def check_size(is_control):
    note_bytes = 16 if is_control else 1000
    with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
        site, items = cluster.nodes[DEVICE]["site"], [f"i{index}" for index in range(LINE_COUNT)]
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
            cluster.write_operations(HUB, operations, "?wait=confirmed")
        confirmed_length = cluster.get_status(HUB)["confirmed_length"]
        # A device extends its site index after every 8,192 confirmed entries.
        cluster.write_operations(HUB, [{"type": "kv.put", "key": "key", "value": 1}] * 10_000, "?wait=confirmed")

        def get_index_bytes():
            paths = list((cluster.directory / "nodes" / DEVICE).glob("data/site-index/*/posting-index/*.v1"))
            is_complete = any(int(path.stem.split("-")[1], 16) >= confirmed_length for path in paths)
            return is_complete and sum(path.stat().st_size for path in paths)

        index_bytes = wait_until(get_index_bytes, "a site index with all waybills")
        print(f"index_bytes: {index_bytes}")
        return [f"expected an index of at most {MAX_INDEX_BYTES} bytes"] if index_bytes > MAX_INDEX_BYTES else []


if __name__ == "__main__":
    run_check(check_size, __doc__)
