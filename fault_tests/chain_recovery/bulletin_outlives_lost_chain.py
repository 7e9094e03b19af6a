"""A device with a bulletin of checkpoints that its restored hub has lost gets the next recall, and later reports the loss."""

import base64
import random

from fault_tests.harness.packet_network import Direction, run_packet_scenario, start_packet_device, start_packet_hubs
from fault_tests.harness.recovery import back_up_hub, restore_only_hub
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until

# The first lost checkpoint takes about 2 minutes at this rate, so the device never stores it.
KBIT, VALUE_COUNT, VALUE_BYTES = 64, 20, 45 << 10
LOST_CHECKPOINT_COUNT = 50


def list_holds(device):
    return sorted({row["hold"] for row in device.get_status()["reported_holds"] + device.list_items("/v1/holds")})


def has_void_problem(device):
    return any("may be void" in problem for problem in device.get_status()["problems"])


def add_checkpoints(hub, count):
    for index in range(count):
        hub.write_confirmed({"type": "kv.put", "key": "counter", "value": index})


def confirm_recall(hub, name, checkpoint_count=0):
    """Confirms the hold `name` behind a checkpoint of large values and `checkpoint_count` others."""
    generator = random.Random(name)
    values = [base64.b64encode(generator.randbytes(VALUE_BYTES)).decode() for _ in range(VALUE_COUNT)]
    photos = [{"type": "kv.put", "key": f"photo/{index}", "value": value} for index, value in enumerate(values)]
    hub.write_operations(photos, wait="confirmed")
    add_checkpoints(hub, checkpoint_count)
    hub.write_confirmed({"type": "lot.hold", "hold": name, "item": "insulin", "lot": name})


def check_void_bulletin(network):
    (hub,) = start_packet_hubs(network)
    device = start_packet_device(network, hub, "tablet-0", "north")
    device.stop_process()
    network.set_links([device], [hub], Direction(delay=0.05, kbit=KBIT), Direction(delay=0.05, kbit=KBIT))
    device.start_process().wait_until_ready()
    device.write_confirmed({"type": "kv.put", "key": "before", "value": 1})
    back_up_hub(hub, backup_directory := network.root / "backup")
    wait_until(lambda: device.get_status()["peers"], "the uplink")
    confirm_recall(hub, "lost", LOST_CHECKPOINT_COUNT)
    wait_until(lambda: list_holds(device) == ["lost"], "the first recall")

    restore_only_hub(hub, backup_directory)
    confirm_recall(hub, "new")
    check_condition(poll_until(lambda: "new" in list_holds(device), 60), "the new chain's recall arrives")
    network.set_links([device], [hub], Direction(), Direction())
    add_checkpoints(hub, 2 * LOST_CHECKPOINT_COUNT)
    check_condition(poll_until(lambda: list_holds(device) == ["new"], 60), "the lost recall ends")
    check_condition(has_void_problem(device), "the status reports the loss")
    device.run_command("storage", "acknowledge-loss")
    check_condition(not has_void_problem(device), "the acknowledgment ends the report")


run_packet_scenario(check_void_bulletin)
