"""`kumo export sqlite --follow` must survive a restart of its node, also during its first update.

A gateway limits the rate, so that the first update takes several seconds. The control restarts the node after it.
"""

from fault_tests.harness.connectors_support import *


def run_test(root, is_control):
    hub = start_hub(root)
    hub.write_operations(
        [{"type": "stock.receive", "site": "north", "item": f"item-{index}", "quantity": 10} for index in range(5_000)],
        wait="confirmed",
    )
    gateway = TcpProxy(hub.api_port)
    gateway.bytes_per_second = 300_000
    database_path = root / "export.db"
    follower = start_export_follower(hub, database_path, "--api-url", f"127.0.0.1:{gateway.port}")
    time.sleep(2)
    if follower.poll() is not None or get_exported_length(database_path) is not None:
        raise RuntimeError("the first update is not in progress after 2 s")
    if is_control and not wait_for_export(hub, database_path, timeout=60):
        raise TimeoutError("the first update did not finish")
    hub.stop_process(signal.SIGKILL)
    hub.start_process().wait_until_ready()
    gateway.bytes_per_second = None
    hub.write_operation({"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1}, wait="confirmed")
    if wait_for_export(hub, database_path):
        return []
    return [f"the command has exited with {follower.poll()}: {database_path.with_suffix('.log').read_text().strip()}"]


run_scenario(run_test)
