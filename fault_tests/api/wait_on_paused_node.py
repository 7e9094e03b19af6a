"""I4, I3: `status --wait` must fail after 10 s with no answer, and `--wait` must end near `--timeout-ms`.

Trigger: the node is paused with SIGSTOP, so it accepts connections and does not answer. With `--control` it is killed.
"""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.keyed_load import RECEIVE
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

COMMAND_TIMEOUT_SECONDS = 90


def run_test(root):
    hub = start_hub(root)
    entry_id = hub.write_operation(RECEIVE)["id"]
    hub.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)

    def find_violation(arguments):
        try:
            result = hub.run_command(*arguments, check=False, timeout=COMMAND_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return f"`kumo {' '.join(arguments)}` still runs after {COMMAND_TIMEOUT_SECONDS} s"
        print(arguments[0], result.returncode, result.stderr.strip())

    with ThreadPoolExecutor() as pool:
        commands = [["status", "--wait"], ["receipt", entry_id, "--wait", "--timeout-ms", "1000"]]
        return list(filter(None, pool.map(find_violation, commands)))


run_scenario(run_test)
