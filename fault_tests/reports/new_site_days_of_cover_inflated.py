"""The default report's days of cover must use the days on which the site existed (C7, U9).

A camp gets 100 bags and issues 20 on each of its first 4 days, so its last 20 bags last 1 day.
The control passes the first day as `--from`. A report without a figure also passes.
"""

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL


def check_promise(network):
    hub = network.create_hubs(1)[0]
    start = network.format_time(-60)
    hub.write_operation({"type": "stock.receive", "site": "camp-1", "item": "rice", "quantity": 100}, "--wait")
    for _ in range(4):
        hub.write_operation({"type": "stock.issue", "site": "camp-1", "item": "rice", "quantity": 20}, "--wait")
        network.advance_time(DAY_SECONDS)
    row = hub.run_json("site-report", "--site", "camp-1", *(["--from", start] if IS_CONTROL else []))["items"][0]
    print(row)
    if (row["days_of_cover"] or 0) > 2:
        return f"20 bags at 20 a day have days_of_cover {row['days_of_cover']}"


run_hosts_scenario(check_promise)
