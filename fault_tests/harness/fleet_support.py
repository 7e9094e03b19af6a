"""Adds helpers for the operator's procedures to the cluster of `aged_support`."""

import re

from fault_tests.harness.aged_support import *

# A device prunes whole history segments, so large values make it prune after fewer entries.
LARGE_VALUE_BYTES = 48
DAMAGED_KEY = "Zq7#xW"


def retire_logs(cluster, device, restart_count=5, **options):
    """Starts `restart_count` logs on `device`. After `shorten_generations`, each of them ends a generation."""
    for _ in range(restart_count):
        restart_node(device, **options)
        device.wait_until_ready()
        device.put_value("started", 20000)


def is_pruned(node, position=0):
    return node.send_request("GET", f"/v1/history?from={position}&limit=1")[0] == 410


def prune_history(cluster, hub, devices, position=0):
    """Confirms entries on `hub` until each of `devices` has pruned `position`."""
    for _ in range(40):
        write_filler_entries(hub, 70000, LARGE_VALUE_BYTES)
        cluster.wait_until_synchronized(hub, devices)
        if all(is_pruned(device, position) for device in devices):
            return
    raise RuntimeError(f"{devices} have not pruned position {position}")


def take_over(node):
    """Makes the running member `node` the only hub. Returns the takeover code."""
    node.stop_process(signal.SIGTERM)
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
        side[0].put_value("split", 20000)
        cluster.wait_until_synchronized(side[0], side)


def export_bundle(node):
    """Returns the path of a new bundle of `node`."""
    path = str(node.cluster.root / f"{node}.kumo")
    node.run_command("bundle", "export", path)
    return path


def extend_chain(hub, checkpoint_count):
    for index in range(checkpoint_count):
        hub.put_value("checkpoint", 20000, index)


def start_device_from_snapshot(cluster, hub, device):
    """Confirms enough entries on `hub` for a snapshot, and enrols `device`, which installs it."""
    write_filler_entries(hub, 300000)
    wait_until(lambda: hub.get_status()["snapshot_length"] >= 1 << 18, "a snapshot")
    device.initialize_directory(hub)
    hub.set_roles(device, "writer")
    device.start_process()
    cluster.wait_until_synchronized(hub, [device])
    wait_until(lambda: is_pruned(device), f"a fast-forward on {device}")


def waive_damaged_write(cluster, hub, tablet):
    cluster.network.partition_nodes([tablet], [hub])
    ids = [tablet.put_value(key)["id"] for key in ["first", DAMAGED_KEY, "last"]]
    tablet.stop_process()
    for path in [*(tablet.directory / "data/wal").iterdir(), tablet.directory / "data/integrity/synced-end"]:
        for match in re.finditer(re.escape(DAMAGED_KEY.encode()), path.read_bytes()):
            with open(path, "r+b") as file:
                file.seek(match.start())
                file.write(b"\0")
    time.sleep(1)  # The proxies discard the bytes of closed connections.
    cluster.network.heal_partitions()
    tablet.start_process()
    command = wait_until(
        lambda: re.search(r"kumo (log waive \w+ --keep [-,0-9]+)", " ".join(tablet.get_status()["problems"])),
        "the remedy",
    )
    wait_until(lambda: hub.run_command(*command[1].split(), check=False).returncode == 0, "the waiver", interval=1)
    wait_until_confirmed(hub, ids[-1])


def start_old_database(cluster, hub):
    """Creates the database with release 0.3.0, whose program `KUMO_BINARY_2DEE6307` names."""
    hub.binary = os.environ["KUMO_BINARY_2DEE6307"]
    cluster.start_database(hub, {})


def upgrade_database(hub):
    hub.binary = BINARY
    restart_node(hub)
    hub.wait_until_ready()
    hub.run_command("rules", "upgrade", check=False)
    wait_until(lambda: hub.get_status()["rules_version"] == 6, "rules version 6")


def deliver_rice(node, shipment, sent_quantity, received_quantity):
    """Confirms a dispatch from `depot` and its receipt at `north`. Returns their ids."""
    route = {"shipment": shipment, "from": "depot", "to": "north"}
    receipt_line = {"item": "rice", "expected": sent_quantity, "quantity": received_quantity}
    operations = [
        {"type": "stock.receive", "site": "depot", "item": "rice", "quantity": sent_quantity},
        {"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": sent_quantity}]},
        {"type": "shipment.receive", **route, "site": "north", "lines": [receipt_line]},
    ]
    return [node.write_operation(operation, "?wait=confirmed")["id"] for operation in operations][1:]
