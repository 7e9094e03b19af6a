"""Issues protected stock under faults, restores and changes of the protection, and then restores all hubs from a backup.

Usage: python3 -m fault_tests.backups.random_backups --seed 1 --seconds 120. A tablet issues only while it shows the item as protected, or
did so before a restore. The checker requires that no shelf goes below 0, that the fleet converges, that each write which
was seen confirmed keeps its position, and that the incremental backup restores the same view on three wiped hubs.
"""

import argparse
import random
import shutil
import signal
import time

from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.operations import build_movement
from fault_tests.harness.recovery import resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.workload import compare_views, read_view

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=120)
OPTIONS = parser.parse_args()
RANDOM, ITEMS = random.Random(OPTIONS.seed), ["insulin", "vaccine"]


def check_history(root):
    hubs = start_proxied_hubs(root, 3)
    tablets = [start_proxied_device(root, f"tablet-{index}", hubs, site="north") for index in range(3)]
    for tablet in tablets:
        hubs[0].confirm_operations({"type": "member.set_sites", "member": tablet.name, "sites": ["north"]})
    shelves, confirmed, pending, violations = dict.fromkeys(ITEMS, 90), {}, {}, []
    hubs[0].confirm_operations(*(build_movement("receive", 90, item=item) for item in ITEMS))
    backups, shown_items, restored, offline, issue_count = {}, {}, set(), set(), 0
    (backup_directory := root / "increments").mkdir()

    def write_operation(node, operation):
        code, body = node.send_operations([operation], timeout_ms=300)
        if code == 200:
            pending[body["items"][0]["id"]] = node
        print(f"{time.monotonic():.1f}", node.name, operation, code, body.get("error", {}).get("message", "")[50:150])
        return code == 200

    def list_protected_rows(node):
        code, body = node.send_request("GET", "/v1/stock?site=north&timeout_ms=300&emptied=true")
        return {row["item"]: row for row in body["items"] if row.get("protected")} if code == 200 else None

    def inject_fault(node, kind):
        print(f"{time.monotonic():.1f}", node.name, kind)
        if kind == "backup":
            backups.setdefault(node, []).append(root / f"backup-{time.monotonic_ns()}")
            shutil.copytree(node.stop_process().directory, backups[node][-1])
        elif kind == "restore" and node in backups:
            node.stop_process(signal.SIGKILL).restore_backup(RANDOM.choice(backups[node]))
            restored.add(node)
        elif kind == "wipe":
            shutil.rmtree(node.stop_process(signal.SIGKILL).data_directory)
        elif kind == "pause":
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(2)
            return node.process.send_signal(signal.SIGCONT)
        else:
            node.reboot_machine(signal.SIGKILL) if kind == "reboot" else node.stop_process(signal.SIGKILL)
        node.start_process()

    deadline = time.monotonic() + OPTIONS.seconds
    while time.monotonic() < deadline and not violations:
        time.sleep(0.15)
        tablet, hub, item, draw = RANDOM.choice(tablets), RANDOM.choice(hubs), RANDOM.choice(ITEMS), RANDOM.random()
        rows = list_protected_rows(tablet)
        if rows is not None and not (tablet in restored and tablet in offline):
            shown_items[tablet] = set(rows)
        if draw < 0.6 and item in shown_items.get(tablet, ()) and (tablet in offline or item in (rows or ())):
            quantity = RANDOM.choice([3, 10, 25, shelves[item] + 1])
            if write_operation(tablet, build_movement("issue", quantity, item=item, before_count=[])):
                shelves[item], issue_count = shelves[item] - quantity, issue_count + 1
                violations += [f"{tablet.name} took {item} down to {shelves[item]}"] if shelves[item] < 0 else []
        elif 0.6 <= draw < 0.66 and shelves[item] < 60:
            shelves[item] += 60 * write_operation(hub, build_movement("receive", 60, item=item, before_count=[]))
        elif 0.66 <= draw < 0.76 and (list_protected_rows(hub) or {}).get(item, {}).get("needs_recount"):
            write_operation(hub, {"type": "stock.count", "site": "north", "item": item, "counted": shelves[item]})
        elif 0.76 <= draw < 0.81:
            is_protected = item == "insulin" or RANDOM.random() < 0.7
            write_operation(hub, {"type": "item.set", "item": item, "protected": is_protected})
        elif 0.81 <= draw < 0.9 and (tablet in offline or RANDOM.random() < 0.4):
            offline ^= {tablet}
            print(f"{time.monotonic():.1f}", tablet.name, "offline:", tablet in offline)
            tablet.set_connected(tablet not in offline)
            restored.discard(tablet)
        elif 0.9 <= draw < 0.94:
            inject_fault(tablet, RANDOM.choice(["backup", "backup", "restore", "restore", "wipe", "kill", "reboot"]))
        elif 0.94 <= draw < 0.96 and all(hub.get_status()["confirmer_state"] == "current" for hub in hubs):
            inject_fault(hub, RANDOM.choice(["backup", "restore", "wipe", "kill", "reboot", "pause"]))
        elif draw > 0.98:
            print(hub.run_command("bundle", "export", str(backup_directory), check=False))
        for entry_id in list(pending)[-3:]:
            receipt = pending[entry_id].send_request("GET", f"/v1/operations/{entry_id}?timeout_ms=100")[1]
            if receipt.get("status") == "confirmed":
                confirmed[entry_id] = receipt["position"], receipt["outcome"]
                del pending[entry_id]
    for tablet in tablets:
        tablet.set_connected(True)
    try:
        wait_for_automatic_writes(*hubs, *tablets)
    except TimeoutError:
        return [*violations, *(node.describe_status() for node in hubs + tablets)]
    for tablet in tablets:
        tablet.stop_process()
    hubs[0].run_command("bundle", "export", str(backup_directory))
    expected = read_view(hubs[0])
    for hub in hubs:
        shutil.rmtree(hub.reboot_machine().data_directory)
    for hub in hubs:
        hub.start_process().run_command("bundle", "import", str(backup_directory))
    violations += compare_views(expected, read_view(hubs[2].wait_until_ready(needs_quorum=False)))
    resume_hubs(hubs)
    for tablet in tablets:
        tablet.start_process().wait_until_ready().confirm_operations({"type": "kv.put", "key": "end", "value": 1})
    for entry_id, result in confirmed.items():
        if ((receipt := hubs[1].find_receipt(entry_id)).get("position"), receipt.get("outcome")) != result:
            violations.append(f"{entry_id} was confirmed as {result}, and is {receipt}")
    print(f"{issue_count=} confirmed_count={len(confirmed)} {shelves=}", expected["stock"])
    return violations + [node.describe_status() for node in hubs + tablets if node.get_status()["problems"]]


run_scenario(check_history)
