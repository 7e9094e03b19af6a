"""After exit code 4, the same command with the printed `--idempotency-key` must report the saved write.

A gateway loses the responses to the first attempt. The control saves the same operations with `kumo write`.
"""

from fault_tests.harness.connectors_support import *


def run_test(root, is_control):
    hub = start_hub(root)
    gateway = ResponseDroppingProxy(hub.api_port)
    hub.write_operations(
        [{"type": "stock.receive", "site": "depot", "item": item, "quantity": 100} for item in ("rice", "oil")]
    )
    lines = [{"item": "rice", "quantity": 40}, {"item": "oil", "quantity": 5}]
    shipment = hub.send_request("POST", "/v1/shipment-codes")[1]["shipment"]
    hub.write_operation(
        {"type": "shipment.dispatch", "shipment": shipment, "from": "depot", "to": "north", "lines": lines}
    )
    issue_id = hub.write_operation({"type": "stock.issue", "site": "depot", "item": "rice", "quantity": 30})["id"]
    commands = [
        ["waybill", "receive", shipment, "--arrived", "rice=10", "--partial"],
        ["amend", issue_id, "--quantity", "3"],
    ]
    if is_control:
        received_lines = [
            {"item": "rice", "expected": 10, "quantity": 10},
            {"item": "oil", "expected": 5, "quantity": 5},
        ]
        commands = [
            ["write", json.dumps(operation)]
            for operation in [
                {
                    "type": "shipment.receive",
                    "shipment": shipment,
                    "from": "depot",
                    "to": "north",
                    "site": "north",
                    "lines": received_lines,
                },
                {"type": "entry.amend", "id": issue_id, "item": "rice", "quantity": 3},
            ]
        ]
    violations = []
    for command in commands:
        command += ["--json", "--api-url", f"127.0.0.1:{gateway.port}"]
        gateway.is_dropping = True
        first_result = hub.run_command(*command, check=False)
        gateway.is_dropping = False
        if first_result.returncode != 4:
            raise RuntimeError(f"the first attempt exits with {first_result.returncode}: {first_result.stderr}")
        key = json.loads(first_result.stdout)["error"].get("idempotency_key")
        if key is None:
            continue
        retry_result = hub.run_command(*command, f"--idempotency-key={key}", check=False)
        if retry_result.returncode not in (0, 3):
            violations.append(
                f"`kumo {command[0]}` is saved, but its retry exits with {retry_result.returncode}: {retry_result.stdout.strip()}"
            )
    if (get_stock(hub, "north")["rice", ""][0], get_stock(hub, "depot")["rice", ""][0]) != (10, 57):
        raise RuntimeError(f"the writes are not saved once: {hub.list_items('/v1/stock')}")
    return violations


run_scenario(run_test)
