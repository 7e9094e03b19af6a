"""G1, G13, O5, O11: history must survive if hubs lose their data one at a time, each after the previous one is `current`.

Trigger: the links between hubs carry 16 Mbit/s, and the next hub's `data/` is deleted once the previous hub is
`current` and `ready`, and `kumo status --wait` has succeeded on it.
Control: the script also waits until the previous hub serves position 0 of the history.
"""

import shutil

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until, wait_until


def can_read_entry(hub, receipt):
    status_code, page = hub.send_request("GET", f"/v1/history?from={receipt['position']}&limit=1")
    return status_code == 200 and page["items"][0]["id"] == receipt["id"]


def check_rolling_wipe(root):
    hubs = start_hubs(root, 3)
    receipt = hubs[0].write_operation(
        {"type": "stock.receive", "site": "depot", "item": "insulin", "quantity": 100},
        wait="confirmed",
        timeout_ms=40000,
    )
    write_filler_entries(hubs[0], 140_000, value_bytes=400, key_count=100)
    wait_until(lambda: all(hub.get_status()["snapshot_length"] >= 131_072 for hub in hubs), "a snapshot on each hub")
    proxies = [Proxy(hub.peer_port, 2_000_000, site=hub.site) for hub in hubs]
    stop_nodes(hubs)
    for hub in hubs:
        hub.start_process(peers=[proxy for proxy in proxies if proxy.site != hub.site])
    for hub in hubs:
        hub.wait_until_ready()
    for hub in hubs:
        hub.stop_process()
        shutil.rmtree(hub.directory / "data")
        hub.start_process()
        hub.run_command("status", "--wait")
        wait_until(
            lambda: all(other.get_status()["confirmer_state"] == "current" for other in hubs),
            "all hubs to be current",
            80,
        )
        if IS_CONTROL:
            wait_until(
                lambda: can_read_entry(hub, receipt) and not hub.get_status()["problems"],
                f"all history on {hub.name}",
                80,
            )
        log_step(hub.wait_until_ready().describe_status())
    for proxy in proxies:
        proxy.bytes_per_second = None
    if poll_until(lambda: all(can_read_entry(hub, receipt) for hub in hubs), 75):
        return []
    log_step("stock card:", hubs[0].send_request("GET", "/v1/stock-card?site=depot&item=insulin"))
    return [
        f"{hub.describe_status()}; history: {hub.send_request('GET', '/v1/history?from=0&limit=1')}"
        for hub in hubs
        if not can_read_entry(hub, receipt)
    ]


run_scenario(check_rolling_wipe)
