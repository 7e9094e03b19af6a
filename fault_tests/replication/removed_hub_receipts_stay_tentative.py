"""G24: a removed member learns the final outcomes of its own entries from a hub.

A hub that takes writes is removed. Its link has a delay of 0.1 s, so some writes are ordered after the removal.
With --control, the removed member is a device instead.
"""

import threading
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until


def check_receipts(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    member = cluster.create_node("tablet" if IS_CONTROL else "hub-3")
    roles = {hub: ("confirmer", "writer") for hub in hubs[1:]}
    cluster.start_database(hubs[0], {**roles, member: ("writer",) if IS_CONTROL else ("confirmer", "writer")})
    cluster.network.set_delay([member], hubs, 0.1)
    entry_ids, stop_event = [], threading.Event()

    def write_continuously():
        while not stop_event.wait(0.02):
            if entry_id := member.send_value("key")[1].get("id"):
                entry_ids.append(entry_id)

    thread = threading.Thread(target=write_continuously, daemon=True)
    thread.start()
    time.sleep(1)
    hubs[0].run_command("member", "remove", member.name)
    time.sleep(1)
    stop_event.set()
    thread.join()
    wait_until(lambda: hubs[0].find_receipt(entry_ids[-1]).get("status") == "confirmed", "the last write on a hub")
    if hubs[0].find_receipt(entry_ids[-1])["reason"] != "writer_revoked":
        raise RuntimeError("no write is ordered after the removal")

    list_tentative_ids = lambda: [
        entry_id for entry_id in entry_ids if member.find_receipt(entry_id).get("status") != "confirmed"
    ]
    if poll_until(lambda: not list_tentative_ids(), 40, 1):
        return []
    result = member.run_command("receipt", entry_ids[-1], "--wait", "--timeout-ms", "1000", check=False)
    print("kumo receipt --wait:", result.returncode, result.stderr.strip())
    return [
        f"{len(list_tentative_ids())} writes that the hubs have confirmed are still tentative on {member} after 40 s"
    ]


run_mesh_scenario(check_receipts)
