"""A rebooted hub must confirm again once an interrupted bundle import has been repeated in full.

The bundle has a device's offline writes and no checkpoint, because that device has just caught up through a snapshot.
Trigger: a first attempt ends after `sent_fraction` of the bundle. `interruption` is `disconnection` (the client closes
its socket) or `truncated_file`. `--control` omits that attempt.
"""

import contextlib
import json
import os
import shutil
import socket
import time

from fault_tests.harness.deployment import enrol_device, start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until

DEFAULT_INPUT = {"interruption": "disconnection", "sent_fraction": 0.5, "write_count": 50}
# docs/operations.md: a single hub that reaches no device becomes current after 30 s.
CONFIRMATION_TIMEOUT_SECONDS = 45


def interrupt_import(hub, bundle_path, test_input):
    content = bundle_path.read_bytes()
    prefix = content[: int(len(content) * test_input["sent_fraction"])]
    if test_input["interruption"] == "truncated_file":
        if hub.run_command("bundle", "import", write_prefix(bundle_path, prefix), check=False).returncode == 0:
            raise RuntimeError(f"the import of the first {len(prefix)} of {len(content)} bytes succeeded")
        return
    with socket.create_connection(("127.0.0.1", hub.api_port)) as connection:
        connection.sendall(
            f"POST /v1/bundle HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {hub.token}\r\n"
            f"Content-Length: {len(content)}\r\n\r\n".encode()
            + prefix
        )
        time.sleep(1)


def write_prefix(bundle_path, prefix):
    prefix_path = bundle_path.with_suffix(".partial")
    prefix_path.write_bytes(prefix)
    return prefix_path


def create_snapshot(hub):
    """Writes 70,000 entries, whose last checkpoint is the first beyond the snapshot interval of 65,536."""
    for _ in range(7):
        lines = (
            json.dumps({"type": "kv.put", "key": f"sensor/{index % 100}", "value": os.urandom(16).hex()})
            for index in range(10000)
        )
        status, body = hub.send_request(
            "POST", "/v1/operations?wait=confirmed", "\n".join(lines).encode(), {"Content-Type": "application/x-ndjson"}
        )
        if status != 200:
            raise RuntimeError(f"a write of 10,000 lines returned {status}: {body}")
    wait_until((hub.directory / "data/snapshot/manifest").exists, "the hub's snapshot")


def run_test(root, test_input):
    hub = start_hub(root)
    device = enrol_device(root, hub, "tablet")
    create_snapshot(hub)
    device.start_process().wait_until_ready()
    device.run_command("status", "--wait")
    hub.stop_process()
    for _ in range(test_input["write_count"]):
        receipt = device.write_operation({"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1})
    bundle_path = root / "north.kumo"
    device.run_command("bundle", "export", bundle_path)
    device.stop_process()

    shutil.rmtree(hub.runtime_directory)  # A reboot deletes the boot marker.
    hub.start_process()
    hub.get_json("/v1/stock")
    if not IS_CONTROL:
        interrupt_import(hub, bundle_path, test_input)
    hub.run_command("bundle", "import", bundle_path)

    violations = []
    result = hub.run_command("confirmer", "trust-disk", check=False)
    if result.returncode:
        violations.append(f"trust-disk fails after the whole bundle was imported: {result.stderr.strip()}")
    with contextlib.suppress(TimeoutError):
        wait_until(
            lambda: hub.get_json(f"/v1/operations/{receipt['id']}")["status"] == "confirmed",
            "confirmation",
            CONFIRMATION_TIMEOUT_SECONDS,
            ignore=CONNECTION_ERRORS,
        )
        return violations
    return violations + [
        (
            f"nothing is confirmed after {CONFIRMATION_TIMEOUT_SECONDS} s; "
            f"confirmation_wait is {hub.get_status()['confirmation_wait']!r}"
        )
    ]


run_scenario(run_test, load_input(DEFAULT_INPUT))
