"""G13, O1: after it has expired many idempotency keys, a hub must restart with no report of damage, and confirm.

Trigger: 850,000 writes with an Idempotency-Key, and then 9 days pass. With `--control` there are 100,000.
The 9 days are an offset that a preloaded library adds to `clock_gettime`; compiling it needs `cc`.
"""

import time

from fault_tests.harness.keyed_load import RECEIVE, SWEEP_INTERVAL_SECONDS, preload_clock_library, send_keyed_writes
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

NINE_DAYS_SECONDS = 9 * 24 * 3600


def run_test(root):
    hub = Node(root, "hub", uses_quic=False).initialize(None, "--planned-hubs", 1)
    set_clock_offsets = preload_clock_library(hub)
    hub.start_process().wait_until_ready()
    write_count = 100_000 if IS_CONTROL else 850_000
    send_keyed_writes(hub, write_count)
    hub.write_operation(RECEIVE, wait="confirmed")

    set_clock_offsets(NINE_DAYS_SECONDS, SWEEP_INTERVAL_SECONDS + 1)
    time.sleep(1)
    hub.get_status()
    for _ in range(9):
        hub.write_operation(RECEIVE)
    hub.stop_process()
    print("exit code after SIGTERM:", hub.process.returncode)
    set_clock_offsets(NINE_DAYS_SECONDS, 0)

    log_offset = hub.log_path.stat().st_size
    try:
        hub.start_process()
        rows = wait_until(lambda: hub.send_request("GET", "/v1/stock")[1].get("items"), "a readable view")
    except (TimeoutError, RuntimeError) as error:
        print(hub.log_path.read_text()[log_offset:][-2000:])
        return [f"the node does not serve its data after a restart: {error}"]
    status = hub.get_status()
    print(rows, status["problems"], status["confirmer_state"])
    violations = [f"the status of an undamaged node reports: {problem}" for problem in status["problems"]]
    if rows[0]["quantity"] != write_count + 10:
        violations.append(f"the quantity is {rows[0]['quantity']}; expected {write_count + 10}")
    receipt = hub.write_operations([RECEIVE], wait="confirmed", timeout_ms=45_000)[0]
    if receipt["status"] != "confirmed":
        violations.append(f"a new write is not confirmed within 45 s: {hub.get_status()['confirmation_wait']}")
    return violations


run_scenario(run_test)
