"""G17, H17, O11, G13: a new hub must have all history before it gets the `confirmer` role.

A standby member was switched off while the only hub confirmed 200,000 entries. It starts on a link of 2 Mbit/s. The
operator runs `kumo member add --role confirmer`, and then `kumo member remove` for the old hub. Both are confirmed. The
old hub keeps running, and the link is then unshaped. With --control, the standby catches up before the promotion.
"""

import os
import signal
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until

BATCH_COUNT, BATCH_SIZE, REPAIR_TIMEOUT = 20, 10_000, 125


def run_until_confirmed(node, *arguments):
    wait_until(lambda: "is confirmed" in node.run_command(*arguments, check=False).stdout, f"kumo {arguments}", 120)


def check_history(cluster):
    old_hub, standby = cluster.create_node("hub-0"), cluster.create_node("hub-1")
    cluster.start_database(old_hub, {standby: ("admin", "writer")})
    standby.stop_process(signal.SIGKILL)
    for _ in range(BATCH_COUNT):
        operations = (
            {"type": "kv.put", "key": f"key-{index % 100}", "value": os.urandom(20).hex()}
            for index in range(BATCH_SIZE)
        )
        old_hub.send_operations(operations, wait="confirmed")
    wait_until(lambda: old_hub.get_status()["snapshot_length"] >= 3 * 65_536, "a snapshot on hub-0")
    cluster.network.rates[old_hub, standby] = 250_000
    cluster.network.set_delay([old_hub], [standby], 0.05)

    standby.start_process()
    standby.wait_until_ready()
    if IS_CONTROL:
        cluster.wait_until_synchronized(old_hub, [standby])
    started_at = time.monotonic()
    run_until_confirmed(
        old_hub, "member", "add", standby.public_key, "--name", standby.name, "--role", "admin,confirmer,writer"
    )
    print(f"the promotion is confirmed after {time.monotonic() - started_at:.1f} s;", standby.describe_status())
    wait_until(lambda: old_hub.run_command("member", "remove", old_hub.name, check=False).returncode == 0, "a quorum")
    wait_until(lambda: old_hub.name not in standby.get_members(view="confirmed"), "the removal of hub-0")
    cluster.network.rates.clear()

    path = "/v1/history?view=confirmed&from=1000&limit=1"
    if poll_until(lambda: standby.send_request("GET", path)[0] == 200, REPAIR_TIMEOUT, 1):
        return []
    print(standby.describe_status())
    return [
        f"after {REPAIR_TIMEOUT} s, no member has the confirmed entry at position 1000: {standby.send_request('GET', path)}"
    ]


run_mesh_scenario(check_history)
