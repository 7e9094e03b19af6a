"""Escrow: history damage on one hub, which its peers repair, flags no row and stops no share.

Each round kills hubs to cause elections, flips a bit in the history of the owner hub-0, and may kill it during its repair.
With --device, the tablet is damaged instead. With --control, no bit is flipped.
"""

import os
import random
import signal
import sys
import time

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.escrow import grant_share
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import poll_until

SEED = int(os.environ.get("SEED", "1"))
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "200"))


def restart_hubs(generator, hubs, device):
    for node in generator.sample(hubs, generator.randint(0, len(hubs))):
        node.stop_process(signal.SIGKILL)
        add_checkpoints(device, generator.randint(0, 3))
        node.start_process().wait_until_ready()


def check_damage(root):
    generator = random.Random(SEED)
    hubs = start_proxied_hubs(root, 3)
    device = start_proxied_device(root, "tablet", hubs, site="road")
    hubs[0].confirm_operations({"type": "member.set_sites", "member": device.name, "sites": ["north"]})
    hubs[0].confirm_operations({"type": "site.set", "site": "north", "escrow_owner": hubs[0].name})
    grant_share(hubs[0], device)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        victim = device if "--device" in sys.argv else hubs[0]
        add_checkpoints(device, 1)
        history_path = max((victim.data_directory / "history").glob("*.active"))
        start_offset = history_path.stat().st_size
        add_checkpoints(device, 3)
        restart_hubs(generator, hubs, device)
        wal_paths = list((victim.data_directory / "wal").glob("*.wal"))
        for batch_index in range(100):
            if not any(path.exists() for path in wal_paths):
                break
            put_rows(device, f"other/{batch_index}", 500, value_bytes=1000)
        restart_hubs(generator, hubs, device)
        stop_signal = generator.choice([signal.SIGKILL, signal.SIGTERM])
        stop_node = generator.choice([victim.stop_process, victim.reboot_machine])
        stop_node(stop_signal)
        is_damaged = not IS_CONTROL and history_path.exists()
        if is_damaged:
            flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
        for node in generator.sample(hubs[1:], generator.randint(0, 2)):
            node.stop_process(signal.SIGKILL).start_process()
        log_offset = victim.log_path.stat().st_size
        for _ in range(kill_count := generator.choice([0, 0, 1, 3])):
            victim.spawn_process()
            time.sleep(generator.random() * 0.6)
            victim.reboot_machine(signal.SIGKILL)
        victim.start_process().wait_until_ready()
        wait_for_automatic_writes(*hubs, device)
        lines = [line[-200:] for line in victim.log_path.read_text()[log_offset:].splitlines() if "checkpoint" in line]
        print(stop_node.__name__, stop_signal, kill_count, is_damaged, lines[:1], flush=True)
        if not poll_until(lambda: victim.send_operations([build_movement("issue", 1)])[0] == 200, 8):
            print(
                victim.list_items("/v1/stock?view=latest", limit=10000),
                victim.describe_status(),
                victim.read_log_end(25),
                sep="\n",
            )
            return [f"{victim.name} refuses an issue: {victim.send_operations([build_movement('issue', 1)])}"]
        (row,) = hubs[1].list_items("/v1/stock?view=confirmed", limit=10000)
        if row.get("needs_recount"):
            return [f"the repair of {victim.name} has flagged {row}"]
    return []


run_scenario(check_damage)
