"""Times a new device's download of its site's cards, and its offline reads. Checks them against the hub.

Usage: python3 scripts/time_site_index.py KUMO_BINARY MOVEMENTS_PER_DAY NOTE_BYTES
"""

import datetime
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from time_crew_jobs import Hub

DAY_COUNT = 110
ITEMS = [f"item-{index}" for index in range(300)]
ADDRESSES = "--listen 127.0.0.1:0 --api 127.0.0.1:0 --no-discovery"


@contextmanager
def run_node(node: Hub, age_days: int = 0) -> Iterator[None]:
    command = [
        node.binary,
        "serve",
        "--json",
        "--log-level",
        "error",
        f"--clock-offset-seconds={-86400 * age_days}",
    ]
    with subprocess.Popen(command, env=node.environment, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout and server.stdout.readline()
            node.run_command("", "status --wait")
            yield
        finally:
            server.terminate()


def write_history(hub: Hub, daily_count: int, note_bytes: int) -> None:
    generator = random.Random(1)
    weights = [1 / rank for rank in range(1, len(ITEMS) + 1)]
    for age_days in range(DAY_COUNT, 0, -5):
        with run_node(hub, age_days):
            for _ in range(5):
                operations = [
                    {
                        "type": generator.choice(["stock.receive", "stock.issue"]),
                        "site": "camp",
                        "item": item,
                        "quantity": generator.randint(1, 99),
                        "note": generator.randbytes(note_bytes // 2).hex(),
                    }
                    for item in generator.choices(ITEMS, weights, k=daily_count)
                ]
                hub.run_command("", "write --no-precheck", "\n".join(map(json.dumps, operations)))


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        hub, device = (Hub(sys.argv[1], Path(directory)) for _ in range(2))
        device.environment["KUMO_DATA_DIR"] = f"{directory}/device"
        hub.run_command("", f"init --name hub --site hub {ADDRESSES}")
        write_history(hub, int(sys.argv[2]), int(sys.argv[3]))
        first_day = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(30)
        commands = {
            "busiest card, all pages": f"stock-card --site camp --item {ITEMS[0]}",
            "median card": f"stock-card --site camp --item {ITEMS[150]}",
            "report of 30 days": f"report --site camp --from {first_day}",
        }
        with run_node(hub):
            expected = {
                label: hub.run_json("", command)["items"] for label, command in commands.items()
            }
            # A restarted hub builds its next snapshot at a multiple of 65,536 entries.
            length = hub.run_json("", "status")["length"]
            while hub.run_json("", "status")["snapshot_length"] < length:
                hub.run_command("", "write --wait", '{"type":"kv.delete","key":"k"}\n' * 10_000)
                time.sleep(1)
            token = hub.run_command("", "invite --name device --site camp")
            start = time.perf_counter()
            device.run_command("", f"join {token} {ADDRESSES}")
            stack.enter_context(run_node(device))
            while not (
                paths := list(Path(directory).glob("device/data/site-index/*/posting-index/*.v*"))
            ):
                time.sleep(0.1)
            print(
                f"{time.perf_counter() - start:8.3f} s  join, and download {paths[0].stat().st_size} bytes"
            )
        for label, command in commands.items():
            items = device.run_json(label, command)["items"]
            items = [item for item in items if item.get("type") != "stock.carried_forward"]
            assert items and items == expected[label][-len(items) :]
            print(f"            {len(items)} of the hub's {len(expected[label])} items")


if __name__ == "__main__":
    main()
