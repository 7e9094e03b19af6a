"""runbooks5: A removed hub's scheduled exports keep succeeding, without any later entry.

`--control` leaves the removal out.
"""

from fault_tests.harness.runbooks_support import (
    IS_CONTROL,
    create_hubs,
    log_step,
    replace_machine,
    run_scenario,
    stop_nodes,
    wait_until,
    wait_until_synchronized,
)


def check_backup(root):
    hubs = create_hubs(root, 3)
    exporter, series = hubs[2], root / "series"
    series.mkdir()
    hubs[0].change_stock("stock.receive", 100)
    wait_until_synchronized(hubs)
    exporter.run_command("bundle", "export", series)
    if not IS_CONTROL:
        hubs[0].run_command("member", "remove", exporter.name)
        wait_until(lambda: "removed" in exporter.describe_status(), "the report of the removal")
    hubs[0].wait_until_ready().change_stock("stock.issue", 60)
    wait_until_synchronized(hubs if IS_CONTROL else hubs[:2])
    exit_code, output = exporter.run_command("bundle", "export", series, check=False)
    log_step(exit_code, output)
    if exit_code or "warning" in output.lower():
        return []

    stop_nodes(hubs)
    replace_machine(hubs[0]).run_command("bundle", "import", series)
    stock = hubs[0].wait_until_readable().get_confirmed_stock()
    return [] if stock == 40 else [f"the export succeeded, but restores a stock of {stock}, not 40"]


run_scenario(check_backup)
