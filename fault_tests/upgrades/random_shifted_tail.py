"""A device of this release and one of 0.4.0 hold the same unconfirmed entries while checkpoints of other entries arrive.

Their digests must be equal after each step, although only this release shifts a tail instead of executing it again.
Options: `--seed`, `--steps` and `--period-entries`. It needs KUMO_BINARY_98B94B5D.
"""

import random

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_protection, build_receipt, build_stock
from fault_tests.harness.options import BINARY, OLD_BINARIES, get_option
from fault_tests.harness.scenario import log_step
from fault_tests.harness.waiting import poll_until

RANDOM = random.Random(int(get_option("seed", 1)))
ITEMS = [f"item-{index}" for index in range(4)]


def build_operation(site):
    item, quantity, name = RANDOM.choice(ITEMS), RANDOM.randint(1, 40), f"{site}-{RANDOM.randrange(4)}"
    verb = RANDOM.choice(["receive", "receive", "issue", "issue", "count", "reserve", "other"])
    if verb != "other":
        return build_stock(verb, site, item, quantity, **({"reservation": name} if verb == "reserve" else {}))
    return RANDOM.choice(
        [
            {"type": "kv.put", "key": name, "value": quantity},
            {"type": "task.create", "task": name, "site": site, "title": item},
            {"type": "task.claim", "task": name},
            {"type": "stock.release", "reservation": name},
            build_dispatch(name, site, f"{site}-store", {item: quantity}),
            build_receipt(name, site, f"{site}-store", item, quantity, quantity),
        ]
    )


def build_policy():
    item, name = RANDOM.choice(ITEMS), f"hold-{RANDOM.randrange(2)}"
    return RANDOM.choice(
        [
            {"type": "lot.hold", "hold": name, "item": item},
            {"type": "lot.release", "hold": name},
            build_protection(item, RANDOM.random() < 0.5),
            {"type": "member.set_sites", "member": "writer", "sites": RANDOM.choice([["north"], ["south"], []])},
            {"type": "site.set", "site": "north", "escrow_owner": RANDOM.choice(["hub", "writer"])},
        ]
    )


def copy_entries(source, destinations):
    bundle = source.call_api("GET", "/v1/bundle")
    for destination in destinations:
        destination.import_bundle(bundle)


def run_test(fleet):
    hub, writer = fleet.hub, fleet.add_offline_device("writer")
    devices = [fleet.add_offline_device("new"), fleet.add_offline_device("old", binary=OLD_BINARIES["0.4.0"])]

    def have_equal_digests():
        copy_entries(devices[0], devices[1:])
        copy_entries(devices[1], devices[:1])
        return poll_until(lambda: devices[0].get_json("/v1/digest") == devices[1].get_json("/v1/digest"), 3)

    for step in range(int(get_option("steps", 200))):
        choice = RANDOM.random()
        if choice < 0.3:
            node = RANDOM.choice([writer, writer, devices[0]])
            for _ in range(RANDOM.randint(1, 8)):
                node.send_operation(build_operation("north"), precheck="false")
            copy_entries(node, devices)
        elif choice < 0.93:
            operation = build_policy() if choice > 0.85 else build_operation("north" if choice > 0.77 else "south")
            hub.send_operation(operation, precheck="false", wait="confirmed")
            copy_entries(hub, devices)
        elif choice < 0.95:
            hub.set_roles(writer, *RANDOM.choice([["writer"], ["writer", "admin"], ["admin"]]))
        elif choice < 0.97:
            hub.import_from(writer)
        else:
            copy_entries(hub, [writer])
        if not poll_until(have_equal_digests, 30):
            return f"after step {step}, the digests are {[device.get_json('/v1/digest') for device in devices]}"
    histories = [device.list_items("/v1/history", limit=10000) for device in devices]
    log_step(devices[0].get_json("/v1/digest"))
    return [f"the histories differ: {pair}" for pair in zip(*histories) if pair[0] != pair[1]][:3]


run_fleet_scenario(run_test, BINARY, BINARY, ["--period-entries", get_option("period-entries", 1 << 24)])
