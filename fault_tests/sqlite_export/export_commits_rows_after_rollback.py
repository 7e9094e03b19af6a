"""An update of a SQLite export that fails for lack of space must leave the file as it was.

The command reaches the node through a gateway with about 10 MB/s per connection. RLIMIT_FSIZE limits its files.
With `--tmpfs`, in a mount namespace such as that of `unshare -rm`, the file is on a small tmpfs instead, so that writes
fail with ENOSPC. The control has no limit.
"""

import resource
import shutil
import signal
import subprocess
import sys

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.sqlite_export import get_exported_length, query_export

ITEM_COUNT, STOCK_ROW_COUNT = 20_000, 100_000


def build_catalogue():
    return [
        {"type": "item.set", "item": f"item-{index:05}", "name": f"Article {index}, " + "x" * 300}
        for index in range(ITEM_COUNT)
    ]


def read_summary(database_path):
    return {
        "stock": query_export(database_path, "SELECT count(*), sum(quantity) FROM stock")[0],
        "item_count": query_export(database_path, "SELECT count(*) FROM items")[0][0],
    }


def run_test(root):
    hub = start_hub(root)
    hub.write_operations(build_catalogue(), bulk="true", wait="confirmed")
    hub.write_operations(
        [
            {
                "type": "stock.receive",
                "site": f"camp-{index % 150}",
                "item": f"item-{index // 150:05}",
                "lot": "A",
                "quantity": 10,
            }
            for index in range(STOCK_ROW_COUNT)
        ],
        bulk="true",
        wait="confirmed",
    )
    original_path = root / "original.db"
    hub.run_command("export", "sqlite", str(original_path))
    expected_summary = read_summary(original_path)
    # Neither operation changes a quantity or the number of rows.
    hub.write_operations(
        [
            {"type": "item.set", "item": "item-00000", "name": "Rice"},
            {"type": "lot.set", "item": "item-00000", "lot": "A", "expires_on": "2099-01-01"},
        ],
        wait="confirmed",
    )
    gateway, violations = Proxy(hub.api_port), []
    gateway.bytes_per_second = 10_000_000
    # The result depends on which table's insertion fails, so the script tries several limits.
    for free_kilobytes in range(768, 1536 if IS_CONTROL else 6144, 256):
        output_directory = root / f"output-{free_kilobytes}"
        output_directory.mkdir()
        database_path, free_bytes = output_directory / "export.db", free_kilobytes << 10
        uses_tmpfs = "--tmpfs" in sys.argv and not IS_CONTROL
        if uses_tmpfs:
            size = original_path.stat().st_size + free_bytes
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", output_directory], check=True)
        shutil.copy(original_path, database_path)

        def limit_file_size():
            if not (IS_CONTROL or uses_tmpfs):
                signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
                resource.setrlimit(resource.RLIMIT_FSIZE, (free_bytes, free_bytes))

        result = hub.run_command(
            "export",
            "sqlite",
            str(database_path),
            "--api-url",
            f"127.0.0.1:{gateway.port}",
            check=False,
            preexec_fn=limit_file_size,
        )
        summary = read_summary(database_path)
        print(f"{free_kilobytes} KiB: exit code {result.returncode}, {result.stderr.strip()}, {summary}")
        if summary != expected_summary:
            violations.append(
                f"with {free_kilobytes} KiB of space the file has {summary} at confirmed_length "
                f"{get_exported_length(database_path)}; expected {expected_summary}"
            )
        if uses_tmpfs:
            subprocess.run(["umount", output_directory], check=True)
        shutil.rmtree(output_directory)
        if violations:
            break
    return violations


run_scenario(run_test)
