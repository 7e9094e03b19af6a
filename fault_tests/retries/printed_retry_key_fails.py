"""After exit code 4, the same command with the printed `--idempotency-key` must report the saved write.

A gateway loses the responses to the first attempt. The control saves the same operations with `kumo write`.
"""

import json
import socket
import time

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock


class ResponseDroppingProxy(Proxy):
    """A gateway to the API that forwards each `POST /v1/operations`, and loses its response while `is_dropping`."""

    def __init__(self, target_port):
        self.is_dropping = False
        super().__init__(target_port)

    def send_chunk(self, chunk, source, destination):
        is_lost = self.is_dropping and chunk.startswith(b"POST /v1/operations")
        if is_lost:
            source.shutdown(socket.SHUT_WR)
        destination.sendall(chunk)
        if is_lost:
            time.sleep(1)
            raise ConnectionAbortedError


def run_test(root):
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
    if IS_CONTROL:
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
