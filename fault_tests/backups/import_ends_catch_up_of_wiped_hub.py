"""A hub with a new disk must catch up with its linked hubs before it answers reads, also if it imports a backup meanwhile.

Trigger: the operator imports an older backup to shorten the download over a slow link. --control leaves the import out.
"""

import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import wait_until


def run_test(root):
    hubs = start_hubs(root, 3)
    change_stock(hubs[0], "stock.receive", 100)
    hubs[0].run_command("bundle", "export", root / "backup.kumo")
    write_filler_entries(hubs[0], 30_000, value_bytes=40, key_count=30_000)
    change_stock(hubs[0], "stock.issue", 100)
    wait_until_synchronized(hubs)
    hub = hubs[2]
    served_length = hub.get_json("/v1/stock?view=confirmed")["confirmed_length"]

    proxies = [Proxy(peer.peer_port, 40_000, site=peer.site) for peer in hubs[:2]]
    hub.wipe_data().reboot_machine().start_process("--listen", "127.0.0.1:0", "--no-quic", peers=proxies)
    wait_until(lambda: hub.get_status()["peers"], "a link of the wiped hub")
    time.sleep(2)
    log_step("before the import:", hub.describe_status())
    if not IS_CONTROL:
        log_step("import:", hub.capture_command("bundle", "import", root / "backup.kumo", check=False))

    def read_stock():
        status_code, body = hub.send_request("GET", "/v1/stock?view=confirmed&timeout_ms=100")
        return status_code == 200 and body

    page = wait_until(read_stock, "the first read of the wiped hub", 150)
    status = hub.get_status()
    log_step(
        "first read:",
        page,
        {field: status.get(field) for field in ["state", "checkpoint_count", "known_checkpoint_count", "peers"]},
    )
    if page["confirmed_length"] >= served_length:
        return []
    time.sleep(5)
    log_step("5 s later:", read_stock(), hub.describe_status())
    operation = {"type": "stock.issue", "site": "depot", "item": "insulin", "quantity": 100}
    log_step("issue of the same units:", hub.send_request("POST", "/v1/operations", operation))
    return [
        f"the hub had served {served_length} confirmed entries and no insulin; it now serves {page['confirmed_length']} and {page['items']}"
    ]


run_scenario(run_test)
