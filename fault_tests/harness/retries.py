"""Requests under idempotency keys, and wipes between their attempts."""

import contextlib
import http.client
import json
import shutil
import signal

from fault_tests.harness.waiting import wait_until


def send_lines(node, operations, key=None, path="/v1/operations", token=None):
    """Posts `operations` as NDJSON. Returns the response's body, also that of an error."""
    headers = {"Authorization": f"Bearer {token or node.token}", "Content-Type": "application/x-ndjson"}
    if key:
        headers["Idempotency-Key"] = key
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=120)) as connection:
        connection.request("POST", path, "\n".join(map(json.dumps, operations)), headers)
        return json.load(connection.getresponse())


def is_definite_refusal(response):
    """Whether `response` says that no attempt of the write is saved."""
    error = response.get("error")
    return bool(error) and not error.get("possibly_saved") and error["code"] != "retry_undecidable"


def wipe_device(fleet, device):
    """Deletes `data/` of `device`, and waits until it has the hub's view and no longer qualifies its refusals."""
    device.stop_process(signal.SIGKILL)
    shutil.rmtree(device.directory / "data")
    device.start_process()
    fleet.connect(device, idle_seconds=0)
    refused_lines = [{"type": "task.claim", "task": "missing"}]
    wait_until(
        lambda: is_definite_refusal(send_lines(device, refused_lines, "probe")), f"the catch-up of {device.name}"
    )
