"""runbooks6: Exports continue a series with a truncated file, and nothing after that file can be restored.

`--control` leaves the truncation out.
"""

import os

from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import replace_machine
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock


def check_series(root):
    (hub,), series = start_hubs(root, 1), root / "series"
    series.mkdir()
    for quantity in 100, 10:
        change_stock(hub, "stock.receive", quantity)
        hub.run_command("bundle", "export", series)
    if not IS_CONTROL:
        os.truncate(max(series.glob("*.kumo")), 0)
    for _ in range(3):
        change_stock(hub, "stock.receive", 1000)
        exit_code, output = hub.capture_command("bundle", "export", series, check=False)
        log_step(exit_code, output)
        if exit_code:
            return []
    exit_code, output = replace_machine(hub).capture_command("bundle", "import", series, check=False)
    return [f"3 later exports succeeded, but the restore fails: {output}"] if exit_code else []


run_scenario(check_series)
