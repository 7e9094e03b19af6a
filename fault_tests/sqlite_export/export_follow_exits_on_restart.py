"""`kumo export sqlite --follow` must survive a restart of its node, also during its first update.

A gateway limits the rate, so that the first update takes several seconds. The control restarts the node after it.
"""

import signal
import time

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.sqlite_export import get_exported_length, start_export_follower, wait_for_export


def run_test(root):
    hub = start_hub(root)
    hub.write_operations(
        [{"type": "stock.receive", "site": "north", "item": f"item-{index}", "quantity": 10} for index in range(5_000)],
        wait="confirmed",
    )
    gateway = Proxy(hub.api_port)
    gateway.bytes_per_second = 300_000
    database_path = root / "export.db"
    follower = start_export_follower(hub, database_path, "--api-url", f"127.0.0.1:{gateway.port}")
    time.sleep(2)
    if follower.poll() is not None or get_exported_length(database_path) is not None:
        raise RuntimeError("the first update is not in progress after 2 s")
    if IS_CONTROL and not wait_for_export(hub, database_path, timeout=60):
        raise TimeoutError("the first update did not finish")
    hub.stop_process(signal.SIGKILL)
    hub.start_process().wait_until_ready()
    gateway.bytes_per_second = None
    hub.write_operation({"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1}, wait="confirmed")
    if wait_for_export(hub, database_path):
        return []
    return [f"the command has exited with {follower.poll()}: {database_path.with_suffix('.log').read_text().strip()}"]


run_scenario(run_test)
