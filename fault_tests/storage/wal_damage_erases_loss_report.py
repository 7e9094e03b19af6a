"""docs/operations.md, Lost writes: the report of destroyed writes stays until `kumo storage acknowledge-loss`.

An offline tablet issues its whole share of a protected item. Damage destroys both copies of that write, which the tablet
reports. One more bit then flips, only in the write-ahead log. With --control, the tablet merely restarts instead.
"""

import os

from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.escrow import check_issue_after_restore, grant_share, issue_guaranteed
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit

LOSS_REPORT = "missing writes"


def check_report(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    issue, note = grant_share(hub, device), os.urandom(8).hex()
    disconnect_device(device)
    first_receipt = issue_guaranteed(device, issue | {"note": note})
    device.stop_process()
    wal_directory = device.data_directory / "wal"
    for path in (*wal_directory.glob("*.wal"), device.data_directory / "integrity/synced-end"):
        flip_bit(path, path.read_bytes().index(note.encode()))
    device.start_process().wait_until_ready(needs_quorum=False)
    if LOSS_REPORT not in str(device.get_status()["problems"]) or device.send_operations([issue])[0] != 409:
        raise RuntimeError(f"the first damage is not reported, or does not stop issues: {device.describe_status()}")
    device.stop_process()
    for path in () if IS_CONTROL else wal_directory.glob("*.wal"):
        if (offset := path.read_bytes().rfind(b"is damaged at offset")) >= 0:
            flip_bit(path, offset)
    violations = check_issue_after_restore(device, issue, first_receipt)
    if LOSS_REPORT not in str(problems := device.get_status()["problems"]):
        violations.append(f"the status no longer reports the destroyed write: {problems}")
    return violations


run_scenario(check_report)
