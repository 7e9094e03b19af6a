"""The operator's procedures: backups, restores, takeovers and merges of chains."""

import json
import shutil

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import restart_node, stop_nodes
from fault_tests.harness.waiting import poll_until, wait_until


def trust_disks(hubs):
    """Runs `kumo confirmer trust-disk` on each hub, and waits for a quorum."""
    for hub in hubs:
        wait_until(
            lambda: hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False).returncode == 0,
            f"trust-disk on {hub.name}",
        )
    for hub in hubs:
        hub.wait_until_ready()


def back_up_hubs(hubs):
    """Copies the directory of each stopped hub, and starts the hubs again."""
    wait_until_synchronized(hubs)
    stop_nodes(hubs)
    for hub in hubs:
        hub.create_backup()
        hub.start_process()
    for hub in hubs:
        hub.wait_until_ready()


def restore_hubs(hubs):
    """Restores every hub from `back_up_hubs` and trusts its disk, which starts a second chain."""
    stop_nodes(hubs)
    for hub in hubs:
        hub.restore_backup()
        hub.start_process()
    trust_disks(hubs)


def run_takeover(node):
    """Makes the stopped `node` the only hub, starts it, and returns the printed code."""
    output = node.capture_command("recover", "takeover", "--confirmer", node.name, "--yes", "--json")[1]
    trust_disks([node.start_process(peers=[])])
    node.put_value("after-takeover", wait="confirmed", timeout_ms=40000)
    return json.loads(output)["code"]


def replace_machine(hub):
    """Starts `hub` without peers, and with only its identity, settings and API token."""
    hub.wipe_data().reboot_machine()
    shutil.rmtree(hub.state_directory, ignore_errors=True)
    return hub.start_process(peers=[])


def back_up_hub(hub, backup_directory):
    shutil.copytree(hub.stop_process().directory, backup_directory)
    hub.start_process().wait_until_ready()


def restore_only_hub(hub, backup_directory):
    """Restores `hub` and trusts its disk, which starts a second chain."""
    hub.stop_process().restore_backup(backup_directory)
    hub.start_process()
    arguments = "confirmer", "trust-disk", "--accept-data-loss"
    wait_until(lambda: hub.run_command(*arguments, check=False).returncode == 0, "trust-disk")
    hub.wait_until_ready()


def resume_hubs(hubs):
    for hub in hubs:
        arguments = "confirmer", "trust-disk", "--accept-data-loss"
        wait_until(
            lambda: hub.run_command(*arguments, check=False).returncode == 0,
            f"trust-disk on {hub.name}",
        )
    try:
        for hub in hubs:
            hub.wait_until_ready()
    except TimeoutError:
        print(*(hub.describe_status() for hub in hubs), sep="\n")
        raise


def follow_chain(node, hub, *flags, check=True):
    return node.run_command("recover", "follow", "--peer", hub.address, "--yes", *flags, check=check)


def take_over(node):
    """Makes the running member `node` the only hub. Returns the takeover code."""
    node.stop_process()
    code = json.loads(node.run_command("recover", "takeover", "--confirmer", node.name, "--yes", "--json").stdout)[
        "code"
    ]
    node.start_process()
    if not poll_until(lambda: node.get_status()["quorum"], 5):
        node.run_command("confirmer", "trust-disk", "--accept-data-loss")
    node.wait_until_ready()
    return code


def split_chain(cluster, first_side, second_side):
    """Partitions the sides, and lets the first node of `second_side` take over. Every node accepts the code."""
    cluster.wait_until_synchronized(first_side[0], first_side + second_side)
    cluster.network.partition_nodes(first_side, second_side)
    code = take_over(second_side[0])
    for node in first_side + second_side[1:]:
        node.run_command("recover", "accept", code, "--yes")
        restart_node(node)
    for side in [first_side, second_side]:
        side[0].send_value("split", wait="confirmed", timeout_ms=20000)
        cluster.wait_until_synchronized(side[0], side)


def export_bundle(node):
    """Returns the path of a new bundle of `node`."""
    path = str(node.cluster.root / f"{node}.kumo")
    node.run_command("bundle", "export", path)
    return path
