"""The posting index copies a note once per line, so 8 MB of waybills take a device to 850 MiB of memory (G26, G37)."""

import os

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until, wait_until

HUB, DEVICE = "hub-00", "device-0000"
WAYBILL_COUNT, LINE_COUNT = 850, 1000
# Twice the memory that `kumo bench merge --tablet` allows, and twice the limit in docs/formats/posting-index.md.
MAX_MEMORY_MIB = 512


def check_memory(root):
    note_bytes = 16 if IS_CONTROL else 1000
    with Cluster(root, 1, 1, 1) as cluster:
        site, items = cluster[DEVICE].site, [f"i{index}" for index in range(LINE_COUNT)]
        cluster[HUB].write_operations(
            [{"type": "stock.receive", "site": site, "item": item, "quantity": 10**6} for item in items],
            timeout=180,
            wait="confirmed",
        )
        lines = [{"item": item, "quantity": 1} for item in items]
        for start in range(0, WAYBILL_COUNT, 50):
            waybills = [
                {
                    "type": "shipment.dispatch",
                    "shipment": f"waybill-{index}",
                    "from": site,
                    "to": "camp-99",
                    "lines": lines,
                    "note": os.urandom(note_bytes // 2).hex(),
                }
                for index in range(start, start + 50)
            ]
            cluster[HUB].write_operations(waybills, timeout=180, wait="confirmed")
        # A device extends its site index after every 8,192 confirmed entries. Nobody reads a card or a report.
        cluster[HUB].write_operations(
            [{"type": "kv.put", "key": f"key-{index % 100}", "value": 1} for index in range(10_000)],
            timeout=180,
            wait="confirmed",
        )
        confirmed_length = cluster[HUB].get_status()["confirmed_length"]
        wait_until(
            lambda: cluster[DEVICE].get_status()["confirmed_length"] >= confirmed_length,
            "the device to catch up",
            90,
            interval=0.2,
        )
        poll_until(
            lambda: not cluster[DEVICE].is_running() or cluster[DEVICE].get_memory_mib() > 2 * MAX_MEMORY_MIB,
            25,
            interval=0.2,
        )
        peaks_mib = {name: cluster[name].get_memory_mib() for name in (HUB, DEVICE)}
        print(f"peak resident memory in MiB: {peaks_mib}")
        return [
            f"{name} has ended"
            if peak_mib is None
            else f"{name} used {peak_mib} MiB for its index; expected at most {MAX_MEMORY_MIB}"
            for name, peak_mib in peaks_mib.items()
            if peak_mib is None or peak_mib > MAX_MEMORY_MIB
        ]


if __name__ == "__main__":
    run_scenario(check_memory)
