"""runbooks5: A removed hub's scheduled exports keep succeeding, without any later entry.

`--control` leaves the removal out.
"""

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import replace_machine
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import wait_until


def check_backup(root):
    hubs = start_hubs(root, 3)
    exporter, series = hubs[2], root / "series"
    series.mkdir()
    change_stock(hubs[0], "stock.receive", 100)
    wait_until_synchronized(hubs)
    exporter.run_command("bundle", "export", series)
    if not IS_CONTROL:
        hubs[0].run_command("member", "remove", exporter.name)
        wait_until(lambda: "removed" in exporter.describe_status(), "the report of the removal")
    change_stock(hubs[0].wait_until_ready(), "stock.issue", 60)
    wait_until_synchronized(hubs if IS_CONTROL else hubs[:2])
    exit_code, output = exporter.capture_command("bundle", "export", series, check=False)
    log_step(exit_code, output)
    if exit_code or "warning" in output.lower():
        return []

    stop_nodes(hubs)
    replace_machine(hubs[0]).run_command("bundle", "import", series)
    stock = hubs[0].wait_until_ready(needs_quorum=False).sum_stock("confirmed")
    return [] if stock == 40 else [f"the export succeeded, but restores a stock of {stock}, not 40"]


run_scenario(check_backup)
