"""Times the crew's commands on one hub with a given number of stock rows, and checks their results.

Usage: python3 scripts/time_crew_jobs.py KUMO_BINARY ROW_COUNT [DIRECTORY]
With DIRECTORY, the node's data is kept there.
"""

import json
import os
import random
import sqlite3
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

MAX_SITE_ROW_COUNT = 5_000
MAX_FILE_ROW_COUNT = 100_000
LOT_COUNT = 4


class Hub:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.environment = os.environ | {
            "KUMO_DATA_DIR": str(directory / "hub"),
            "XDG_RUNTIME_DIR": str(directory),
        }

    def run_command(self, label: str, arguments: str, input_text: str = "") -> str:
        """Returns the command's output, and prints its duration if it has a label."""
        start = time.perf_counter()
        command = [self.binary, *arguments.split()]
        result = subprocess.run(
            command,
            input=input_text,
            env=self.environment,
            text=True,
            capture_output=True,
            check=False,
        )
        assert result.returncode == 0, result.stderr
        if label:
            print(f"{time.perf_counter() - start:8.3f} s  {label}", flush=True)
        return result.stdout

    def run_json(self, label: str, arguments: str, input_text: str = "") -> Any:
        return json.loads(self.run_command(label, f"{arguments} --json", input_text))

    def count_matches(self, label: str, search: str) -> int:
        """Searches the stock as the console does, and prints the duration."""
        url, token = self.run_json("", "console")["url"].split("#token=")
        request = urllib.request.Request(
            f"{url}v1/stock?emptied=true&limit=1000&search={search}",
            headers={"Authorization": f"Bearer {token}"},
        )
        start = time.perf_counter()
        with urllib.request.urlopen(request) as response:
            match_count = len(json.load(response)["items"])
        print(f"{time.perf_counter() - start:8.3f} s  {label}", flush=True)
        return match_count


def import_stock(hub: Hub, row_count: int) -> list[str]:
    """Gives every site 500 units of the same lots, and returns each as `ITEM,LOT`."""
    generator, site_row_count = random.Random(1), min(row_count, MAX_SITE_ROW_COUNT)
    items = [
        f"P{number}"
        for number in generator.sample(range(10**5, 10**6), site_row_count // LOT_COUNT)
    ]
    catalogue = "".join(f"{item},Medicine {item} 250 mg,box,4006381{item[1:]}\n" for item in items)
    hub.run_command(
        f"import {len(items)} items", "import items -", f"item,name,unit,barcode\n{catalogue}"
    )
    lots = [f"{item},L{generator.getrandbits(28):X}" for item in items for _ in range(LOT_COUNT)]
    rows = [
        f"site-{site},{lot},500,{2090 + index % 9}-01-31\n"
        for site in range(row_count // site_row_count)
        for index, lot in enumerate(lots)
    ]
    for start in range(0, len(rows), MAX_FILE_ROW_COUNT):
        part = rows[start : start + MAX_FILE_ROW_COUNT]
        hub.run_command(
            f"import {len(part)} rows",
            "import stock -",
            "site,item,lot,quantity,expiry\n" + "".join(part),
        )
    hub.run_command(
        "", "write --wait --timeout-ms 600000", '{"type": "kv.put", "key": "k", "value": 1}'
    )
    return lots


def time_waybill(hub: Hub, lots: list[str]) -> None:
    lines = "item,lot,quantity\n" + "".join(f"{lot},40\n" for lot in lots)
    receipt = hub.run_json(
        f"send {len(lots)} lines", "waybill send - --site site-0 --to camp", lines
    )
    shipment = hub.run_json("", "shipments")["items"][0]["shipment"]
    codes = hub.run_json("print them", f"waybill print {shipment}")["codes"]
    hub.run_command(f"receive them from {len(codes)} codes", "waybill receive", "\n".join(codes))
    item, lot = lots[0].split(",")
    hub.run_command("amend one", f"amend {receipt['id']} --item {item} --lot {lot} --quantity 41")
    assert hub.run_json("", "shipments")["items"] == []


def time_jobs(hub: Hub, row_count: int, export_path: Path) -> None:
    lots = import_stock(hub, row_count)
    sheet = hub.run_command(f"sheet of {len(lots)} rows", "stocktake sheet --site site-0")
    hub.run_command(
        "save its counts", "stocktake import - --confirm", sheet.replace('500,""', "500,499")
    )
    time_waybill(hub, lots[:25])
    time_waybill(hub, lots[:1000])
    report = hub.run_json("site report", "site-report --site site-0")
    assert sum(line["closing"] for line in report["items"]) == 499 * len(lots) - 40 * 1025 - 2
    item, lot = lots[1].split(",")
    assert len(hub.run_json("recall", f"recall --item {item} --lot {lot}")["outflows"]) == 2
    hub.run_command(
        "",
        "write",
        json.dumps({"type": "lot.set", "item": item, "lot": lot, "expires_on": "2080-01-01"}),
    )
    expiring_rows = hub.run_json("expiring stock at all sites", "stock --expires-by 2089-01-01")[
        "items"
    ]
    assert len(expiring_rows) == row_count // len(lots) + 1
    assert hub.count_matches("search at all sites without a match", "absent") == 0
    assert hub.count_matches("search for a lot at all sites", lot) == len(expiring_rows)
    for label in ["export", "export after one more entry"]:
        hub.run_command(
            "",
            "write --wait",
            json.dumps({"type": "stock.receive", "site": "camp", "item": item, "quantity": 1}),
        )
        hub.run_command(label, f"export sqlite {export_path}")
    totals = sqlite3.connect(export_path).execute(
        "SELECT sum(change), (SELECT sum(quantity) FROM stock) FROM movements"
    )
    assert totals.fetchone() == (500 * row_count - len(lots),) * 2


def main() -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(sys.argv[3] if len(sys.argv) > 3 else temporary_directory)
        hub = Hub(sys.argv[1], directory)
        hub.run_command(
            "", "init --name hub --site hub --listen 127.0.0.1:0 --api 127.0.0.1:0 --no-discovery"
        )
        command = [hub.binary, "serve", "--json", "--log-level", "error"]
        with subprocess.Popen(command, env=hub.environment, stdout=subprocess.PIPE) as server:
            try:
                assert server.stdout and server.stdout.readline()
                hub.run_command("", "status --wait")
                time_jobs(hub, int(sys.argv[2]), directory / "export.db")
            finally:
                server.terminate()


if __name__ == "__main__":
    main()
