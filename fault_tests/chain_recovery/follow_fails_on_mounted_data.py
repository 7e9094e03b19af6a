"""`kumo recover follow` moves a node to the chosen chain, also if its `data/` is a mount point or a symbolic link.

With --link, `data/` links to another volume, on which the node's data must stay. With --control, it is a directory.
"""

import shutil
import sys

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.deployment import disconnect_device, start_proxied_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, follow_chain, restore_only_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume


def check_follow(root):
    (hub,) = start_proxied_hubs(root)
    tablet = Node(root, "tablet", uses_quic=False).initialize(hub).add_peers(hub)
    hub.add_member(tablet, "writer")
    if not IS_CONTROL:
        shutil.rmtree(tablet.data_directory, ignore_errors=True)
        volume = Volume(root / "volume" if "--link" in sys.argv else tablet.data_directory, 200)
        if "--link" in sys.argv:
            tablet.data_directory.symlink_to(volume.path)
    tablet.start_process().wait_until_ready()
    back_up_hub(hub, root / "backup")
    add_checkpoints(tablet, 3)
    disconnect_device(tablet)
    restore_only_hub(hub, root / "backup")
    add_checkpoints(hub, 10)
    tablet.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    hub.run_command("recover", "choose-chain", bundle_path, "--yes")
    device_number = tablet.data_directory.stat().st_dev
    if (result := follow_chain(tablet.stop_process(), hub, check=False)).returncode:
        return [f"follow exited with {result.returncode}: {result.stderr}"]
    return [] if tablet.data_directory.stat().st_dev == device_number else ["follow moved the data to another volume"]


run_scenario(check_follow)
