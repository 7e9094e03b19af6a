"""A SQLite export must keep following a database that has accepted a value with a number beyond the range of a double.

The control stores 1e300 instead of 1e400.
"""

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.sqlite_export import query_export, start_export_follower, wait_for_export


def run_test(root):
    hub = start_hub(root)
    device = add_device(root, hub, "tablet")
    receipt_operation = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 40}
    hub.write_operation(receipt_operation, wait="confirmed")
    database_path = root / "export.db"
    follower = start_export_follower(hub, database_path)
    if not wait_for_export(hub, database_path):
        raise TimeoutError("the first export did not finish")
    body = '{"type": "kv.put", "key": "limits/max", "value": %s}' % ("1e300" if IS_CONTROL else "1e400")
    status, response = device.send_request("POST", "/v1/operations?wait=confirmed", body)
    if status != 200:
        print(f"the node refused the value: {response}")
        return []
    device.write_operations([{"type": "kv.delete", "key": "limits/max"}, receipt_operation], wait="confirmed")
    wait_for_convergence([hub, device])
    violations = []
    if not wait_for_export(hub, database_path, timeout=20):
        last_line = database_path.with_suffix(".log").read_text().splitlines()[-1]
        violations.append(
            f"--follow stays at {query_export(database_path, 'SELECT quantity FROM stock')}, not 80: {last_line}"
        )
    follower.kill()
    result = hub.run_command("export", "sqlite", str(database_path), check=False)
    if result.returncode:
        violations.append(f"a new command for the same file exits with {result.returncode}: {result.stderr.strip()}")
    return violations


run_scenario(run_test)
