"""O1: the status says whether confirmation works, and no saved write stalls for 20 s without a true cause there.

One of ten hubs is in a camp, behind its field uplink. Five hubs, that one included, save a bulk write, and the other five are
killed. Each node writes 10 times a second. From 20 s on, no remaining hub may report a quorum with no cause.
With --control, no hub is in a camp.
"""

import os
import subprocess
import threading
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

OBSERVATION_SECONDS = 42
ATTEMPT_COUNT = 4


def write_values(node, deadline):
    while time.monotonic() < deadline:
        node.write_operation({"type": "kv.put", "key": "gate", "value": os.urandom(200).hex()})
        time.sleep(0.1)


def build_plan_options(hub_count):
    """From release 0.3.0 on, a cluster grows past its first hub count only with `--planned-hubs`, which 0dcaae3 lacks."""
    help_text = subprocess.check_output([os.environ["KUMO_BINARY"], "cluster", "up", "--help"], text=True)
    return ["--planned-hubs", str(hub_count)] if "--planned-hubs" in help_text else []


def measure_false_quorum(root, is_control):
    with Cluster(root, 10 if is_control else 9, 3, 6, "--links", "field", *build_plan_options(10)) as cluster:
        survivors = cluster.hubs[:4] + [cluster.hubs[4] if is_control else cluster.devices[3]]
        change = {"name": survivors[4].name, "roles": ["confirmer", "writer"]}
        wait_until(lambda: cluster.hubs[0].send_request("POST", "/v1/members", change)[0] == 200, "the promotion")
        time.sleep(4)
        for node in set(survivors + cluster.devices):
            threading.Thread(
                target=write_values, args=(node, time.monotonic() + OBSERVATION_SECONDS), daemon=True
            ).start()
        time.sleep(2)
        for hub in survivors:
            hub.write_operations(
                [{"type": "kv.put", "key": "scan", "value": os.urandom(60).hex()} for _ in range(8000)]
            )
        cluster.run_command("stop", *(hub for hub in cluster.hubs if hub not in survivors))
        start, timelines, false_report_count = time.monotonic(), {hub.name: "" for hub in survivors}, 0
        for second in range(OBSERVATION_SECONDS):
            time.sleep(max(0, start + second - time.monotonic()))
            for hub in survivors:
                status = hub.get_status()
                reports_success = status["quorum"] and not status["confirmation_wait"] and not status["problems"]
                timelines[hub.name] += "Q" if reports_success else "q" if status["quorum"] else "-"
                false_report_count += reports_success and second > 20
        print(
            "One character per second after the kill. Q: a quorum and no cause; q: a quorum and some cause; -: no quorum."
        )
        for name, timeline in timelines.items():
            print(f"{name:12} {timeline}")
        return false_report_count > 0


run_scenario(lambda root: any(measure_false_quorum(root / str(index), IS_CONTROL) for index in range(ATTEMPT_COUNT)))
