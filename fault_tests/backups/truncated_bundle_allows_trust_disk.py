"""O7: after a truncated bundle, a wiped only hub must refuse `trust-disk`, also with `--accept-data-loss`.

Trigger: the bundle ends inside its first record of checkpoints. For a small database, that is almost any truncation.
Control: the bundle ends after that record.
"""

import shutil

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def check_truncated_import(root):
    [hub] = start_hubs(root, 1, init_arguments=["--planned-hubs", "1"])
    receipt = write_filler_entries(hub, 5000, key_count=1000)
    hub.run_command("bundle", "export", root / "backup.kumo")
    content = (root / "backup.kumo").read_bytes()
    truncated_length = len(content) - 4 if IS_CONTROL else len(content) // 2
    (root / "truncated.kumo").write_bytes(content[:truncated_length])
    hub.reboot_machine()
    shutil.rmtree(hub.directory / "data")
    hub.start_process()
    exit_code, output = hub.capture_command("bundle", "import", root / "truncated.kumo", check=False)
    log_step(f"import of {truncated_length} of {len(content)} bytes: exit code {exit_code}: {output}")
    exit_code, output = hub.trust_disk(accept_data_loss=True, check=False)
    log_step(f"trust-disk: exit code {exit_code}: {output}")
    violations = [] if exit_code else ["trust-disk succeeded after a truncated bundle; expected import_unfinished"]
    if not exit_code:
        log_step("new write:", hub.wait_until_ready().put_value("new", wait="confirmed", timeout_ms=40000))
    log_step("import of the whole bundle:", hub.capture_command("bundle", "import", root / "backup.kumo", check=False))
    if not poll_until(lambda: hub.find_receipt(receipt["id"]).get("position") == receipt["position"], 10):
        violations.append(
            f"the whole bundle no longer restores entry {receipt['id']}: {hub.find_receipt(receipt['id'])}"
        )
    return violations


run_scenario(check_truncated_import)
