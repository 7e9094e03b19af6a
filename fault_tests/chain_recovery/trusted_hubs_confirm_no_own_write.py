"""Liveness: after `trust-disk --accept-data-loss`, two hubs confirm their own writes again, or name a remedy.

One flipped bit on each hub takes the checkpoints from a device's write on, and that device never returns. Writes of the
hubs followed it. The operator runs each command that a status names. With --control, no write of a hub followed it.
With --three-hubs, a third hub is damaged too. With --lost-dependency, a write of a hub also needs a waiver.
"""

import re
import sys

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import wait_until


def is_write_confirmed(hub):
    code, body = hub.send_operations([build_movement("receive", 1)], wait="confirmed", timeout_ms=5000)
    return code == 200 and body["items"][0]["status"] == "confirmed"


def write_after_tentative_entry(hubs, device):
    for hub in hubs[1:]:
        hub.stop_process()
    code, body = device.send_operations([build_movement("receive", 1)])
    if code != 200:
        raise RuntimeError(f"the device's write returned {code}: {body}")
    wait_until(lambda: "status" in hubs[0].find_receipt(body["items"][0]["id"]), "the upload")
    hubs[0].write_operations([build_movement("receive", 1)])
    for hub in hubs[1:]:
        hub.start_process()
    for hub in hubs:
        hub.wait_until_ready()


def check_damage(root):
    hubs = start_proxied_hubs(root, 3 if "--three-hubs" in sys.argv else 2)
    device = start_proxied_device(root, "tablet", hubs)
    for hub in hubs:
        add_checkpoints(hub, 3)
    wait_for_automatic_writes(*hubs, device)
    history_paths = [max((hub.data_directory / "history").glob("*.active")) for hub in hubs]
    start_offsets = [path.stat().st_size for path in history_paths]
    add_checkpoints(device, 10)
    if "--lost-dependency" in sys.argv and not IS_CONTROL:
        write_after_tentative_entry(hubs, device)
    for hub in [] if IS_CONTROL else hubs:
        add_checkpoints(hub, 10)
    wal_paths = [path for hub in hubs for path in (hub.data_directory / "wal").glob("*.wal")]
    for batch_index in range(100):
        if not any(path.exists() for path in wal_paths):
            break
        put_rows(device, f"other/{batch_index}", 500, value_bytes=1000)
    else:
        raise RuntimeError("the hubs have not compacted their write-ahead logs")
    for node in device, *hubs:
        node.stop_process()
    for hub, path, offset in zip(hubs, history_paths, start_offsets):
        flip_bit(path, find_checkpoint_offset(path, offset))
        hub.start_process()
    resume_hubs(hubs)
    for _ in range(8):
        if sum(map(is_write_confirmed, hubs)) == len(hubs):
            return []
        for hub in hubs:
            print(status := hub.describe_status())
            for command in re.findall(r"`kumo ((?:log waive|storage acknowledge-loss)[^`]*)`", status):
                print(hub.run_command(*command.replace('\\"', "").split(), check=False))
            # The remedy of "A lost dependency" for a destroyed device.
            for log in re.findall(r"missing entries of log (\w+), [^;]*;[^;]*If its device is destroyed", status):
                print(hub.run_command("log", "waive", log, "--destroyed", device.name, check=False))
    for hub in hubs:
        hub.stop_process().start_process().wait_until_ready()
    if all(map(is_write_confirmed, hubs)):
        return []
    removal = hubs[0].run_command("member", "remove", device.name, check=False)
    return [f"the hubs confirm no own write; `member remove` exited with {removal.returncode}: {removal.stderr}"]


run_scenario(check_damage)
