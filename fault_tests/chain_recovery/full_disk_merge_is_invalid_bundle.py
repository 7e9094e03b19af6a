"""A merge on a full disk fails with `storage_failed`, and succeeds once there is space. With --control, the disk has space."""

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, restore_only_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import wait_until


def check_merge(root):
    volume = Volume(root / "volume", 200)
    (hub,) = start_proxied_hubs(root, create_volume=lambda _: volume)
    tablet = start_proxied_device(root, "tablet", [hub])
    back_up_hub(hub, root / "backup")
    add_checkpoints(tablet, 3)
    disconnect_device(tablet)
    restore_only_hub(hub, root / "backup")
    add_checkpoints(hub, 3)
    tablet.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    arguments = "recover", "choose-chain", bundle_path, "--yes", "--json"
    if not IS_CONTROL:
        volume.fill_volume()
        result = hub.run_command(*arguments, check=False)
        if "storage_failed" not in result.stdout + result.stderr:
            return [f"expected storage_failed, got {result}"]
        volume.remove_filler()
    wait_until(lambda: hub.run_command(*arguments, check=False).returncode == 0, "the merge")
    return []


run_scenario(check_merge)
