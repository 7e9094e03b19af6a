"""G15: an error object from the node without `possibly_saved: true` must mean that nothing was saved.

Trigger: the node gets SIGTERM during `kumo write --json`. With `--control` the same writes use the HTTP API.
"""

import contextlib
import http.client
import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def write_until_error(node, uses_command):
    """Returns the key of the first failed write, and its error object."""
    while True:
        key = str(uuid.uuid4())
        body = (json.dumps({"type": "kv.put", "key": key, "value": 1}) + "\n") * 2000
        result = {"error": {"code": "no_response"}}
        if uses_command:
            result = json.loads(node.run_command("write", "--json", input=body, check=False).stdout)
        else:
            with contextlib.suppress(OSError, http.client.HTTPException):
                result = node.send_request("POST", "/v1/operations", body, {"Content-Type": "application/x-ndjson"})[1]
        if "error" in result:
            return key, result["error"]


def run_test(root):
    hub = start_hub(root)
    for _ in range(20):
        with ThreadPoolExecutor(8) as pool:
            futures = [pool.submit(write_until_error, hub, not IS_CONTROL) for _ in range(8)]
            time.sleep(0.3)
            hub.stop_process()
        hub.start_process()
        wait_until(lambda: hub.get_status()["state"] == "ready", "a readable view")
        errors = [
            error
            for key, error in (future.result() for future in futures)
            if error["code"] == "stopping" and hub.send_request("GET", f"/v1/kv/{key}")[0] == 200
        ]
        if errors:
            print(errors[0])
            return [f"a saved write has the error {error}" for error in errors if not error.get("possibly_saved")]
    raise RuntimeError("no shutdown interrupted a saved write in 20 attempts")


run_scenario(run_test)
