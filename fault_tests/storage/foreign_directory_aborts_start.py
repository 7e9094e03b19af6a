"""G30, BR6: a directory that another program creates under `data/` must not crash the node.

Trigger: every directory under `data/` gets an empty subdirectory `directory_name`, as from a file indexer.
With `--control` none does.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "directory_name": "@eaDir",
    "operation": {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 5},
}


def run_test(root, test_input):
    hub = start_hub(root)
    hub.write_operation(test_input["operation"], wait="confirmed")
    expected = hub.list_items("/v1/stock")
    hub.stop_process()
    for directory in [] if IS_CONTROL else list(hub.directory.glob("data/**")):
        (directory / test_input["directory_name"]).mkdir()
    violations = []
    for attempt in (1, 2):
        try:
            actual = hub.start_process().wait_until_ready().list_items("/v1/stock")
            return violations + ([] if actual == expected else [f"the stock is {actual}; expected {expected}"])
        except RuntimeError:
            log = hub.log_path.read_text()
            # An error exit that names the directory keeps the promise.
            if hub.process.returncode != 1 or test_input["directory_name"] not in log:
                violations.append(
                    f"start {attempt} ended with {hub.process.returncode}: {log.strip().splitlines()[-2]}"
                )
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
