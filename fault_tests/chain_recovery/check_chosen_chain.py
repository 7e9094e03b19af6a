"""Confirmation: after `choose-chain`, the chosen hubs keep one chain while a hub of the abandoned one reconnects.

Usage: python3 -m fault_tests.chain_recovery.check_chosen_chain SEED. Two of three hubs are restored. The third and a tablet keep the longer chain. Clients
write while hubs are killed, paused and reconnected. Each confirmed position must stay, and all nodes must converge.
"""

import contextlib
import http.client
import random
import signal
import sys
import threading
import time

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.operations import build_movement
from fault_tests.harness.recovery import back_up_hub, follow_chain, resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until

RANDOM = random.Random(int(sys.argv[1]))


def check_choice(root):
    *hubs, old_hub = all_hubs = start_proxied_hubs(root, 3)
    tablet = start_proxied_device(root, "tablet", [old_hub, *hubs])
    for hub in hubs:
        back_up_hub(hub, root / f"{hub.name}-backup")
    lost_receipts = []
    for index in range(RANDOM.choice([5, 300])):
        if index % 100 == 2:
            RANDOM.choice(all_hubs).stop_process().start_process().wait_until_ready()
        lost_receipts += RANDOM.choice([*all_hubs, tablet]).confirm_operations(build_movement("receive", 1))
    wait_until_synchronized([*all_hubs, tablet])
    old_hub.set_connected(False)
    tablet.set_connected(False)
    for hub in hubs:
        hub.reboot_machine().restore_backup(root / f"{hub.name}-backup")
    for hub in hubs:
        hub.start_process()
    resume_hubs(hubs)
    add_checkpoints(hubs[0], RANDOM.choice([1, 20]))
    paths = [str(root / f"{node.name}.kumo") for node in (old_hub, tablet)]
    for node, path in zip((old_hub, tablet), paths):
        node.run_command("bundle", "export", path)
    if RANDOM.random() < 0.5:
        old_hub.set_connected(True)
        time.sleep(4)
    print("before the choice:", *(hub.describe_status() for hub in all_hubs), sep="\n")
    if (result := hubs[0].run_command("recover", "choose-chain", *paths, "--yes", check=False)).returncode:
        return [result.stderr, *(hub.describe_status() for hub in all_hubs)]
    receipts, stop_event = [], threading.Event()

    def write_values(hub):
        while not stop_event.wait(0.05):
            with contextlib.suppress(OSError, http.client.HTTPException):
                code, body = hub.send_value("load", 1, wait="confirmed", timeout_ms=1000)
                if code == 200 and body["status"] == "confirmed":
                    receipts.append(body)

    writers = [threading.Thread(target=write_values, args=(hub,), daemon=True) for hub in hubs]
    for writer in writers:
        writer.start()
    for _ in range(14):
        hub, kind = RANDOM.choice(all_hubs), RANDOM.randrange(5)
        print(hub.name, kind, len(receipts))
        old_hub.set_connected(kind != 0)
        tablet.set_connected(kind != 1)
        if kind == 2:
            hub.stop_process(signal.SIGKILL).start_process()
        elif kind == 3:
            hub.process.send_signal(signal.SIGSTOP)
            time.sleep(2)
            hub.process.send_signal(signal.SIGCONT)
        elif kind == 4:
            old_hub.stop_process().start_process()
        time.sleep(RANDOM.uniform(0.3, 2))
    old_hub.set_connected(True)
    tablet.set_connected(True)
    violations, count = [], len(receipts)
    if not poll_until(lambda: len(receipts) > count + 5, 30):
        violations.append(f"no confirmation: {[hub.describe_status() for hub in all_hubs]}")
    stop_event.set()
    for writer in writers:
        writer.join()
    for node in old_hub, tablet:
        if (result := follow_chain(node.stop_process(), hubs[0], check=False)).returncode:
            violations.append(f"{node.name}: {result.stderr}")
        node.start_process()
    try:
        wait_until_synchronized([*all_hubs, tablet])
    except TimeoutError:
        return [*violations, *(node.describe_status() for node in (*all_hubs, tablet))]
    for node in *all_hubs, tablet:
        violations += [
            f"{node.name}: {receipt} became {actual}"
            for receipt in receipts
            if (actual := node.find_receipt(receipt["id"])).get("position") != receipt["position"]
        ]
        if (rows := node.list_items("/v1/stock?view=confirmed", limit=10000))[0]["quantity"] != len(lost_receipts):
            violations.append(f"{node.name} has {rows}, expected {len(lost_receipts)} units")
    print("receipt_count", len(receipts))
    return violations[:5]


run_scenario(check_choice)
