"""R9, R6, L1: a clock that differed from every other hub's by over 30 s at their last contact is not confirmed.

Three hubs run for 70 days without a reboot or a time server, and the clock of one gains 50 parts per million: 302 s. A
count on another hub finds 70 of 100, because 30 have just been issued. That issue is recorded 9 minutes later on the hub
with the fast clock. With --control, that clock is 302 s fast from before its node becomes a hub.
"""

import json
import time

from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until

DAY_SECONDS, DAY_COUNT, GAINED_SECONDS = 86400, 70, 302


def list_offsets_ms(hub):
    """Returns the other hubs' clocks minus that of `hub`, in each of its stored samples."""
    samples = json.loads((hub.directory / "data/clock.json").read_text())["version_1"]["tracker"]["hub_samples"][
        "samples"
    ]
    return [sample["hub"]["time_ms"] - sample["local_ms"] for _, sample in samples]


def check_flag(cluster):
    hubs = first, second, fast_hub = [cluster.create_node(f"hub-{index}") for index in range(3)]
    cluster.start_database(first, {hub: ("writer",) for hub in hubs[1:]}, "--planned-hubs", "4")
    if IS_CONTROL:
        advance_clocks([fast_hub], GAINED_SECONDS)
    for hub in hubs[1:]:
        first.set_roles(hub, "writer", "confirmer")
    cluster.wait_until_synchronized(first, hubs)
    wait_until(lambda: len(list_offsets_ms(fast_hub)) >= 2, "the first samples")
    time.sleep(3)
    sample_count = len(list_offsets_ms(fast_hub))
    advance_clocks([first, second], DAY_COUNT * DAY_SECONDS)
    advance_clocks([fast_hub], DAY_COUNT * DAY_SECONDS + (0 if IS_CONTROL else GAINED_SECONDS))
    # A hub samples the others every minute.
    wait_until(lambda: len(list_offsets_ms(fast_hub)) >= sample_count + 2, "a contact with both hubs", 90)
    if not all(offset < -290000 for offset in list_offsets_ms(fast_hub)[-2:]):
        raise RuntimeError(f"the last offsets of {fast_hub} are not -{GAINED_SECONDS} s: {list_offsets_ms(fast_hub)}")

    row = {"site": "depot", "item": "insulin"}
    first.write_operation({"type": "stock.receive", **row, "quantity": 100}, wait="confirmed")
    first.write_operation({"type": "stock.count", **row, "counted": 70}, wait="confirmed")
    cluster.wait_until_synchronized(first, hubs)
    advance_clocks(hubs, 540)
    fast_hub.write_operation({"type": "stock.issue", **row, "quantity": 30}, wait="confirmed")
    time.sleep(12)  # A reconcile starts after 5 s.
    result = first.get_stock_row("depot", "insulin")
    print(result, "offsets in ms:", list_offsets_ms(fast_hub))
    return (
        []
        if result["quantity"] == 70 or result.get("needs_recount")
        else [f"the shelf has 70, and the row has {result['quantity']} with no flag"]
    )


run_mesh_scenario(check_flag)
