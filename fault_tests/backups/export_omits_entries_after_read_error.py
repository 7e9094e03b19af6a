"""O8, I1: `kumo bundle export` must fail if it cannot export the node's unconfirmed entries.

A tablet at a site with no link has 60 MB of unconfirmed entries, so older ones are read from its disk. It also carries
a later write of a second tablet, which depends on none of them.
Trigger: 16 bytes of one file under `wal/` are overwritten while the tablet runs.
Control: no file is damaged.
"""

import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def check_export(root):
    [hub] = hubs = start_hubs(root, 1)
    tablet, other = (
        start_device(root, name, hubs).stop_process().start_offline().wait_until_ready(needs_quorum=False)
        for name in ("tablet", "other")
    )
    write_filler_entries(tablet, 60_000, value_bytes=500, key_count=100, wait=False)
    receipt = other.put_value("independent")
    other.run_command("bundle", "export", root / "other.kumo")
    tablet.run_command("bundle", "import", root / "other.kumo")
    time.sleep(3)
    log_step("intact export:", tablet.capture_command("bundle", "export", root / "site.kumo"))
    if not IS_CONTROL:
        path = max((tablet.directory / "data" / "wal").glob("*.wal"), key=lambda path: path.stat().st_size)
        with open(path, "r+b") as file:
            file.seek(500_000)
            file.write(b"\xff" * 16)
    exit_code, output = tablet.capture_command("bundle", "export", root / "site.kumo", check=False)
    log_step(f"second export: exit code {exit_code}: {output}")
    if exit_code:
        return []
    log_step(hub.capture_command("bundle", "import", root / "site.kumo"))
    if poll_until(lambda: hub.find_receipt(receipt["id"]).get("status") == "confirmed", 20):
        return []
    return [
        (
            f"export and import succeeded, but the intact write {receipt['id']} did not arrive; the hub has "
            f"{hub.get_status()['length']} of {tablet.get_status()['length']} entries"
        )
    ]


run_scenario(check_export)
