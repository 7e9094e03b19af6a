"""I1: a command that fails with `--json` must print a parsable object with `error` on standard output.

Trigger: the node stops between two pages of `kumo history --json`. With `--control` it stops before the first.
"""

import contextlib
import json
import subprocess

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.keyed_load import RECEIVE
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    for _ in range(2):
        hub.write_operations([RECEIVE] * 10_000)
    if IS_CONTROL:
        hub.stop_process()
    with subprocess.Popen(
        [hub.binary, "history", "--json"], stdout=subprocess.PIPE, env=hub.build_environment()
    ) as command:
        output = command.stdout.read(1)  # The command now blocks on the pipe, within its first page.
        hub.stop_process()
        output += command.stdout.read()
    for document in [output, output.splitlines()[-1]]:
        with contextlib.suppress(ValueError):
            if ("error" in json.loads(document)) == (command.returncode != 0):
                return []
    return [f"exit code {command.returncode}, and neither the output nor its last line is JSON: ...{output[-220:]}"]


run_scenario(run_test)
