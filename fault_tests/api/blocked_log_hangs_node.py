"""BR6, G11, O1: a device must serve reads and writes while nothing reads its standard error.

`sink` is "terminal" (output is suspended with Ctrl-S) or "pipe" (its buffer is full). The hub then gets `hub_signal` and
restarts, so the device logs its new uplink.
Trigger: the sink accepts no output. With `--control` it does.
"""

import contextlib
import os
import pty
import signal
import time

from fault_tests.harness.deployment import enrol_device, start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "sink": "terminal",
    "hub_signal": "SIGTERM",
    "serve_arguments": [],
    "operation": {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 5},
}
REQUEST_TIMEOUT_SECONDS = 15
RECONNECT_SECONDS = 12


def run_test(root, test_input):
    hub = start_hub(root)
    is_terminal = test_input["sink"] == "terminal"
    reader_descriptor, writer_descriptor = pty.openpty() if is_terminal else os.pipe()
    device = enrol_device(root, hub, "tablet").start_process(*test_input["serve_arguments"], stderr=writer_descriptor)
    device.wait_until_ready().write_operation(test_input["operation"], wait="confirmed")
    if not IS_CONTROL and is_terminal:
        os.write(reader_descriptor, b"\x13")
    elif not IS_CONTROL:
        os.set_blocking(writer_descriptor, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer_descriptor, b"\n")
        os.set_blocking(writer_descriptor, True)
    hub.stop_process(signal.Signals[test_input["hub_signal"]])
    hub.start_process()
    time.sleep(RECONNECT_SECONDS)
    violations = []
    for method, path, body in [("POST", "/v1/operations", test_input["operation"]), ("GET", "/v1/status", None)]:
        try:
            status, _ = device.send_request(method, path, body, timeout=REQUEST_TIMEOUT_SECONDS)
        except OSError as error:
            status = repr(error)
        if status != 200:
            violations.append(f"{method} {path} gave {status}; expected 200 within {REQUEST_TIMEOUT_SECONDS} s")
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
