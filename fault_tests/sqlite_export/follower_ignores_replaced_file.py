"""console19: `export sqlite --follow` reports updates of a file that has been deleted and exported again."""

import contextlib
import json
import subprocess

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.sqlite_export import read_export
from fault_tests.harness.waiting import wait_until

DEFAULT_INPUT = {}


def run_test(root, _):
    hub, path, log_path = start_hub(root), root / "export.sqlite", root / "follower.log"
    command = [hub.binary, "export", "sqlite", path, "--follow", "--json", "--data-dir", hub.directory]

    def receive_and_wait(item):
        hub.write_operation({"type": "stock.receive", "site": "camp", "item": item, "quantity": 1}, wait="confirmed")
        length = hub.get_status()["confirmed_length"]

        def has_reported_length():
            with contextlib.suppress(IndexError, ValueError):
                return json.loads(log_path.read_text().splitlines()[-1])["confirmed_length"] >= length

        wait_until(lambda: follower.poll() is not None or has_reported_length(), f"the export of {length} entries")

    with open(log_path, "w") as log:
        follower = subprocess.Popen(command, stdout=log, env=hub.build_environment())
    try:
        receive_and_wait("rice")
        if not IS_CONTROL:
            for file in root.glob(f"{path.name}*"):
                file.unlink()
        hub.run_command("export", "sqlite", path)
        receive_and_wait("oil")
        if follower.poll() is not None or any(row[:3] == ("stock", "camp", "oil") for row in read_export(path)):
            return []
        return [f"the follower printed {log_path.read_text().splitlines()[-1]}, but the file lacks the last receipt"]
    finally:
        follower.kill()
        follower.wait()


run_scenario(run_test, load_input(DEFAULT_INPUT))
