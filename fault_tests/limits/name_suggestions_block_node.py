"""With `precheck=false`, each line with an uncatalogued item scans the catalogue for unused suggestions, which blocks the node for minutes (G9)."""

import http.client
import random
import threading
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

HUB, DEVICE = "hub-00", "device-0000"
CATALOGUE_ITEM_COUNT, LINE_COUNT = 2000, 10_000
MAX_PAUSE_SECONDS = 20
WORDS = [
    "amoxicillin",
    "paracetamol",
    "tablets",
    "syrup",
    "blister",
    "sachet",
    "ringer",
    "lactate",
    "gauze",
    "sterile",
    "tarpaulin",
    "blanket",
    "rice",
    "lentils",
    "soap",
    "chlorine",
]


def check_availability(root):
    generator = random.Random(1)
    names = [
        f"{' '.join(generator.sample(WORDS, 3))} 250 mg {index:05}"
        for index in range(CATALOGUE_ITEM_COUNT + LINE_COUNT)
    ]
    with Cluster(root, 1, 1, 1) as cluster:
        cluster[HUB].write_operations(
            [{"type": "item.set", "item": name, "unit": "box"} for name in names[:CATALOGUE_ITEM_COUNT]],
            timeout=180,
            wait="confirmed",
        )
        items = [
            names[index % CATALOGUE_ITEM_COUNT if IS_CONTROL else CATALOGUE_ITEM_COUNT + index]
            for index in range(LINE_COUNT)
        ]
        receipts = [
            {"type": "stock.receive", "site": "depot", "item": item, "lot": f"L{index}", "quantity": 1}
            for index, item in enumerate(items)
        ]

        def send_receipts():
            try:
                started_at = time.monotonic()
                cluster[HUB].write_operations(receipts, timeout=180, precheck="false")
                print(f"the {LINE_COUNT} lines took {time.monotonic() - started_at:.1f} s")
            except (OSError, http.client.HTTPException, RuntimeError):
                pass

        threading.Thread(target=send_receipts, daemon=True).start()
        time.sleep(2)
        wait = {"wait": "confirmed", "timeout_ms": MAX_PAUSE_SECONDS * 1000}
        if (
            cluster[DEVICE].write_operations([{"type": "kv.put", "key": "gate", "value": "open"}], **wait)[0]["status"]
            == "confirmed"
        ):
            return []
        violation = f"a device's write was unconfirmed for {MAX_PAUSE_SECONDS} s; {cluster[HUB].describe_status()}; {cluster[DEVICE].describe_status()}"
        cluster.run_command("stop", HUB)
        return [violation]


if __name__ == "__main__":
    run_scenario(check_availability)
