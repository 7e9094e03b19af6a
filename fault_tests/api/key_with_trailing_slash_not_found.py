"""`GET /v1/kv/{key}` accepts unencoded slashes, so it must not answer `not_found` for a stored key.

Trigger: the key's only slash is its last character. With `--control` the key is `control_key`.
"""

from urllib.parse import quote

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {"key": "forms/", "control_key": "forms/intake/"}


def run_test(root, test_input):
    hub = start_hub(root)
    key = test_input["control_key" if IS_CONTROL else "key"]
    hub.write_operation({"type": "kv.put", "key": key, "value": 1})
    status, body = hub.send_request("GET", f"/v1/kv/{quote(key)}")
    return [] if status == 200 and body["key"] == key else [f"the stored key {key!r} returns {status}: {body}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
