"""Times the forecast of all sites and the fleet's health on one hub, and checks the forecast's totals.

Usage: python3 scripts/time_network_view.py KUMO_BINARY [OPTIONS]
"""

import argparse
import contextlib
import http.client
import itertools
import json
import random
import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from time_crew_jobs import Hub

CONSOLE_DIRECTORY = Path(__file__).parent.parent / "crates/kumo-http/console"
REQUEST_LINE_COUNT = 10_000
DEPOT_COUNT = 15
SHIPMENT_LINE_COUNT = 100
HISTORY_DAYS = 45
RUN_COUNT = 5
WRITES_PER_SECOND = 1_000

Operation = dict[str, Any]


class Api:
    def __init__(self, address: str, token: str) -> None:
        self.address, self.token = address, token

    def send_request(self, path: str, body: str | None = None) -> bytes:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/x-ndjson"}
        with contextlib.closing(http.client.HTTPConnection(self.address)) as connection:
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            content = response.read()
        assert response.status == 200, content
        return content

    def write_operations(self, operations: Iterable[Operation], query: str = "") -> None:
        lines = map(json.dumps, operations)
        while body := "\n".join(itertools.islice(lines, REQUEST_LINE_COUNT)):
            self.send_request(f"/v1/operations?precheck=false{query}", body)


class Workload:
    """A few items have most of the issues. The first sites are depots, which only send goods."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.generator = options, random.Random(options.seed)
        self.sites = [f"site-{index:03}" for index in range(options.sites)]
        item_count = -(-options.rows // (options.sites * options.lots))
        self.items = [f"P{number}" for number in self.generator.sample(range(10**6), item_count)]
        self.now = datetime.now(UTC)

    def format_time(self, days: float) -> str:
        return f"{self.now + timedelta(days=days):%Y-%m-%dT%H:%M:%SZ}"

    def format_lot(self, site: str, index: int) -> str:
        return f"L{index}-{site[5:]}" if self.options.distinct_lots else f"L{index}"

    def generate_stock(self) -> Iterator[Operation]:
        received_at = self.format_time(-HISTORY_DAYS - 1)
        for site, item in itertools.product(self.sites, self.items):
            for index in range(self.options.lots):
                row = {"item": item, "lot": self.format_lot(site, index)}
                quantity = int(self.generator.lognormvariate(5, 1.5)) + 1
                receipt = {"site": site, "quantity": quantity, "occurred_at": received_at}
                yield {"type": "stock.receive", **row, **receipt}
                if self.options.distinct_lots or site == self.sites[0]:
                    expires_on = self.format_time(self.generator.randrange(1, 730))[:10]
                    yield {"type": "lot.set", **row, "expires_on": expires_on}

    def generate_issues(self, count: int, days: int) -> Iterator[Operation]:
        weights = list(itertools.accumulate((rank + 1) ** -0.7 for rank in range(len(self.items))))
        items = self.generator.choices(self.items, cum_weights=weights, k=count)
        for index, item in enumerate(items):
            site = self.generator.choice(self.sites[DEPOT_COUNT:])
            yield {
                "type": "stock.issue",
                "site": site,
                "item": item,
                "lot": self.format_lot(site, self.generator.randrange(self.options.lots)),
                "quantity": self.generator.randrange(1, 40),
                "completed": True,
                **({"occurred_at": self.format_time(days * (index / count - 1))} if days else {}),
            }

    def generate_supplies(self) -> Iterator[Operation]:
        for index, site in enumerate(self.sites[DEPOT_COUNT:]):
            depot = self.sites[index % DEPOT_COUNT]
            items = self.generator.sample(self.items, min(SHIPMENT_LINE_COUNT, len(self.items)))
            lines = [{"item": item, "quantity": 20} for item in items]
            yield {
                "type": "order.create",
                "site": site,
                "order": "1",
                "from": depot,
                "lines": lines,
            }
            yield {
                "type": "shipment.dispatch",
                "shipment": f"to-{site}",
                "from": depot,
                "to": site,
                "completed": True,
                "lines": [{**line, "lot": self.format_lot(depot, 0)} for line in lines],
            }
        for item in self.items[:10]:
            yield {"type": "lot.hold", "hold": item, "item": item, "lot": "L0"}


@contextlib.contextmanager
def serve_hub(hub: Hub) -> Iterator[Api]:
    command = [hub.binary, "serve", "--json", "--log-level", "error"]
    with subprocess.Popen(command, env=hub.environment, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            address = json.loads(server.stdout.readline())["api_url"].removeprefix("http://")
            token = Path(hub.environment["KUMO_DATA_DIR"], "api-token").read_text().strip()
            yield Api(address, token)
            status = Path(f"/proc/{server.pid}/status").read_text()
            print(next(line for line in status.splitlines() if line.startswith("VmHWM")))
        finally:
            server.terminate()


@contextlib.contextmanager
def write_steadily(api: Api, workload: Workload) -> Iterator[None]:
    stop = threading.Event()

    def write_issues() -> None:
        while not stop.wait(0.1):
            api.write_operations(workload.generate_issues(WRITES_PER_SECOND // 10, 0))

    thread = threading.Thread(target=write_issues)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def print_times(label: str, seconds: list[float]) -> None:
    print(f"{statistics.median(seconds):6.3f} s, worst {max(seconds):6.3f} s  {label}", flush=True)


def time_job(label: str, run_job: Callable[[], object], run_count: int = RUN_COUNT) -> None:
    seconds = []
    for _ in range(run_count):
        start = time.perf_counter()
        run_job()
        seconds.append(time.perf_counter() - start)
    print_times(label, seconds)


def check_forecast(api: Api, site: str) -> None:
    """Compares one site's lines with its report, which reads the rows and the history separately."""
    forecast = json.loads(api.send_request(f"/v1/network?site={site}&limit=10000"))
    report = json.loads(api.send_request(f"/v1/reports/site?site={site}"))["items"]
    covers = {line["item"]: (line["usable"], line["days_of_cover"]) for line in report}
    for line in forecast["stock_outs"]:
        assert (line["usable"], line["days_of_cover"]) == covers[line["item"]], line
    listed = Counter(line["item"] for line in forecast["stock_outs"])
    assert all(
        listed[item] == 1 for item, (usable, days) in covers.items() if (usable, days) == (0, 0)
    )
    totals = json.loads(api.send_request("/v1/network?limit=1"))
    assert totals["stock_out_count"] == sum(line["stock_out_count"] for line in totals["sites"])
    print({name: totals[name] for name in ("stock_out_count", "expiring_count", "length")})


def time_interfaces(hub: Hub, api: Api, times_page: bool) -> None:
    time_job("GET /v1/network", lambda: api.send_request("/v1/network"))
    time_job("kumo network", lambda: hub.run_command("", "network"))
    time_job("CSV of all stock-outs", lambda: hub.run_command("", "network --csv stock_outs"))
    time_job("CSV of all expiring lots", lambda: hub.run_command("", "network --csv expiring"))
    time_job("kumo health", lambda: hub.run_command("", "health"))
    time_job("GET /metrics", lambda: api.send_request("/metrics"))
    if times_page:
        command = ["node", "test/time_network_page.js", f"http://{api.address}", api.token]
        print_times("the page", json.loads(subprocess.check_output(command, cwd=CONSOLE_DIRECTORY)))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--sites", type=int, default=150)
    parser.add_argument("--rows", type=int, default=1_000_000, help="stock rows of all sites")
    parser.add_argument("--lots", type=int, default=4, help="lots of each item at each site")
    parser.add_argument("--issues", type=int, default=1_000_000, help="entries of 45 days")
    parser.add_argument("--distinct-lots", action="store_true", help="no two sites share a lot")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--page", action="store_true", help="also time the console, in Chromium")
    parser.add_argument("--directory", type=Path, help="keeps the data there, and reuses it")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    workload = Workload(options)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.directory or Path(temporary_directory)
        hub = Hub(options.binary, directory)
        hub.environment["XDG_STATE_HOME"] = str(directory)
        if not (directory / "hub").exists():
            hub.run_command(
                "", "init --name hub --listen 127.0.0.1:0 --api 127.0.0.1:0 --no-discovery"
            )
            with serve_hub(hub) as api:
                hub.run_command("", "status --wait")
                api.write_operations(workload.generate_stock())
                api.write_operations(workload.generate_issues(options.issues, HISTORY_DAYS))
                api.write_operations(workload.generate_supplies(), "&wait=confirmed")
                time_job(
                    "GET /v1/network, at once after the load",
                    lambda: api.send_request("/v1/network"),
                    1,
                )
        with serve_hub(hub) as api:
            time_job("the first read after a restart", lambda: api.send_request("/v1/kv"), 1)
            time_job("GET /v1/network, just after that", lambda: api.send_request("/v1/network"), 1)
            check_forecast(api, workload.sites[-1])
            time_interfaces(hub, api, options.page)
            print(f"With up to {WRITES_PER_SECOND} writes a second:")
            with write_steadily(api, workload):
                time_interfaces(hub, api, options.page)


if __name__ == "__main__":
    main()
