"""A row equals its shelf, or is flagged or in a conflict, after an import of opening stock (L1, C12).

Both sites have 100 at the cut-off of the opening file. Before the file is imported, an offline tablet records a receipt of
50 at camp-1, and camp-2 issues 30 on paper, which its clerk enters later with `occurred_at`.
In the control, the import precedes both movements. A refusal with nothing saved also passes.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_promise(network):
    hub = network.create_hubs()[0]
    sites = [network.create_site(f"camp-{index}", 10 + index) for index in (1, 2)]
    offline, online = [network.enrol_device(hub, f"tablet-{site.name}", site, 11) for site in sites]
    (network.directory / "stock.csv").write_text("site,item,quantity\ncamp-1,soap,100\ncamp-2,soap,100\n")
    time.sleep(3)
    sites[0].set_uplink(False)
    if IS_CONTROL:
        hub.run_command("import", "stock", "stock.csv")
    network.advance_time(DAY_SECONDS)
    offline.write_operation({"type": "stock.receive", "site": "camp-1", "item": "soap", "quantity": 50})
    paper_time = network.format_time()
    network.advance_time(DAY_SECONDS)
    hub.wait_until_confirmed()
    if not IS_CONTROL:
        hub.run_command("import", "stock", "stock.csv")
    network.advance_time(DAY_SECONDS)
    online.run_command("status", "--wait")
    issue = {
        "type": "stock.issue",
        "site": "camp-2",
        "item": "soap",
        "quantity": 30,
        "completed": True,
        "occurred_at": paper_time,
    }
    is_refused = "error" in online.write_operation(issue, "--wait", check=False)
    sites[0].set_uplink(True)
    offline.wait_until_confirmed()
    shelves = {"camp-1": 150} if is_refused else {"camp-1": 150, "camp-2": 70}
    time.sleep(10)
    poll_until(
        lambda: not any(hub.get_stock_row(site, "soap").get("needs_recount") for site in shelves),
        20,
        interval=0.3,
        ignore=(),
    )
    print(hub.run_command("stock").stdout, hub.run_command("report").stdout)
    rows = {site: hub.get_stock_row(site, "soap") for site in shelves}
    wrong = [
        f"{site} has {row['quantity']} instead of {shelves[site]}"
        for site, row in rows.items()
        if row["quantity"] != shelves[site] and not row.get("needs_recount")
    ]
    if wrong and not hub.run_json("conflicts")["items"]:
        return ", and ".join(wrong) + ", with no flag and no conflict"


run_hosts_scenario(check_promise)
