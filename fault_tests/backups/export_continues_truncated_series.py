"""runbooks6: Exports continue a series with a truncated file, and nothing after that file can be restored.

`--control` leaves the truncation out.
"""

import os

from fault_tests.harness.runbooks_support import IS_CONTROL, create_hubs, log_step, replace_machine, run_scenario


def check_series(root):
    (hub,), series = create_hubs(root, 1), root / "series"
    series.mkdir()
    for quantity in 100, 10:
        hub.change_stock("stock.receive", quantity)
        hub.run_command("bundle", "export", series)
    if not IS_CONTROL:
        os.truncate(max(series.glob("*.kumo")), 0)
    for _ in range(3):
        hub.change_stock("stock.receive", 1000)
        exit_code, output = hub.run_command("bundle", "export", series, check=False)
        log_step(exit_code, output)
        if exit_code:
            return []
    exit_code, output = replace_machine(hub).run_command("bundle", "import", series, check=False)
    return [f"3 later exports succeeded, but the restore fails: {output}"] if exit_code else []


run_scenario(check_series)
