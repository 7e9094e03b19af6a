"""I2: another local user cannot read the node's data.

A device's directory existed before `kumo init`, with mode 0755. `kumo recover follow --merge-later` then writes a bundle into it.
With --control, `kumo init` creates the directory.
"""

import shutil
import stat

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until


def list_world_readable_files(path):
    mode = path.stat().st_mode
    if path.is_dir():
        return (
            [file for child in path.iterdir() for file in list_world_readable_files(child)]
            if mode & stat.S_IXOTH
            else []
        )
    return [path] if mode & stat.S_IROTH else []


def run_test(root):
    hub, device = (
        Node(root, "hub-00").initialize(configured_peers_only=False).start_process().wait_until_ready(),
        Node(root, "device"),
    )
    if not IS_CONTROL:
        device.directory.mkdir()
        device.directory.chmod(0o755)
    hub.add_member(device.initialize(hub, "--peer", hub.address, configured_peers_only=False), "writer")
    device.start_process().wait_until_ready()
    hub.stop_process()
    shutil.copytree(hub.directory, root / "backup")
    hub.start_process().wait_until_ready()
    assert device.send_value("confidential-key", wait="confirmed", timeout_ms=30_000)[1]["status"] == "confirmed"
    device.stop_process()
    hub.stop_process()
    shutil.rmtree(hub.directory)
    shutil.rmtree(hub.runtime_directory)
    shutil.copytree(root / "backup", hub.directory)
    hub.start_process()
    # Releases before 0.3.0 have no `accept_data_loss` parameter, and always accept the loss.
    has_parameter = "--accept-data-loss" in hub.run_command("confirmer", "trust-disk", "--help").stdout
    trust_path = "/v1/confirmer/trust-disk" + "?accept_data_loss=true" * has_parameter
    wait_until(lambda: hub.send_request("POST", trust_path)[0] == 200, "trust-disk")
    assert (
        wait_until(
            lambda: hub.put_value("other-chain", wait="confirmed", timeout_ms=12000),
            "a write",
            15,
            ignore=CONNECTION_ERRORS,
        )["status"]
        == "confirmed"
    )
    assert not list_world_readable_files(device.directory)
    device.run_command("recover", "follow", "--peer", hub.address, "--merge-later", "--yes")
    files = list_world_readable_files(device.directory)
    for file in files:
        print(
            f"{file.name}: mode {stat.S_IMODE(file.stat().st_mode):04o}, has the key in cleartext: {b'confidential-key' in file.read_bytes()}"
        )
    return [f"files that other users can read: {count}"] if (count := len(files)) else []


run_scenario(run_test)
