"""Two copies of one hub, on release 0.4.0 and on this one, import the same bundles. Their reconciled stock must be equal.

Offline tablets move and count the same rows. Options: `--seed`, `--rounds`, `--operations` (per tablet and round) and
`--period-entries`. It needs KUMO_BINARY_98B94B5D.
"""

import random
import shutil
import signal
import time

from fault_tests.harness.api import get_common_digest
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import BINARY, OLD_BINARIES, get_option
from fault_tests.harness.scenario import check_condition, log_step
from fault_tests.harness.waiting import RECONCILE_SECONDS, poll_until

RANDOM = random.Random(int(get_option("seed", 1)))
SITES, ITEMS = ("north", "south"), [f"item-{index}" for index in range(60)]
OPERATION_COUNT = int(get_option("operations", 40))


def copy_hub(fleet):
    """Returns a running copy of the hub, which has no link to any node."""
    copy = fleet.create_node("copy", BINARY)
    shutil.copytree(fleet.hub.stop_process().directory, copy.directory)
    copy.read_identity().add_setting(f'listen = "{copy.address}"').add_setting(f'api = "127.0.0.1:{copy.api_port}"')
    copy.start_process().trust_disk(check=True)
    # Both processes have one key, so each takes the other's boot marker for a sign of a restore.
    fleet.hub.start_process().trust_disk(check=True)
    fleet.hub.wait_until_ready()
    return copy.wait_until_ready()


def write_operations(device, shelves):
    operations = []
    for _ in range(OPERATION_COUNT // 4):
        (site, other_site), item, quantity = RANDOM.sample(SITES, 2), RANDOM.choice(ITEMS), RANDOM.randint(1, 50)
        verb = RANDOM.choices(["issue", "receive", "move", "count"], [4, 2, 1, 2])[0]
        shelves[site, item] += {"receive": quantity, "count": -RANDOM.choice([0, 0, 3])}.get(verb, -quantity)
        if verb == "move":
            shelves[other_site, item] += quantity
            operations.append(build_transfer("stock.move", site, other_site, item, quantity))
        else:
            operations.append(build_stock(verb, site, item, shelves[site, item] if verb == "count" else quantity))
    device.write_operations(operations)


def read_rows(hub):
    rows = hub.list_items("/v1/stock", view="confirmed", limit=10000)
    return {(row["site"], row["item"]): (row["quantity"], bool(row.get("needs_recount"))) for row in rows}


def list_differences(hubs):
    digests = [get_common_digest([hub]) for hub in hubs]
    time.sleep(RECONCILE_SECONDS)
    if digests != [get_common_digest([hub]) for hub in hubs]:
        return list_differences(hubs)
    old_rows, new_rows = map(read_rows, hubs)
    return [(key, row, new_rows.get(key)) for key, row in old_rows.items() if row != new_rows.get(key)]


def run_test(fleet):
    shelves = {(site, item): 5000 for site in SITES for item in ITEMS}
    fleet.hub.confirm_operations(*(build_stock("receive", *key, quantity) for key, quantity in shelves.items()))
    devices = [fleet.add_offline_device(f"tablet-{index}") for index in range(3)]
    hubs = [fleet.hub, copy_hub(fleet)]
    # The copy has written more entries, and a period that starts at another operation changes the flags.
    for hub in hubs:
        hub.put_value("padding", wait="confirmed")
        hub.confirm_operations(*[{"type": "kv.put", "key": "padding", "value": 1}] * (200 - hub.get_status()["length"]))
    for round_index in range(int(get_option("rounds", 6))):
        for _ in range(4):
            for device in RANDOM.sample(devices, 3):
                write_operations(device, shelves)
                fleet.advance_time(RANDOM.choice([20, 900, 7200]))
        for device in RANDOM.sample(devices, RANDOM.randint(1, 3)):
            bundle = device.call_api("GET", "/v1/bundle")
            for hub in hubs:
                hub.import_bundle(bundle)
                hub.wait_for_confirmation()
            if RANDOM.random() < 0.3:
                RANDOM.choice(devices).import_bundle(bundle)
        if RANDOM.random() < 0.3:
            for hub in hubs:
                hub.stop_process(signal.SIGKILL).start_process().trust_disk()
                hub.wait_until_ready()
        poll_until(lambda: not list_differences(hubs), 40)
        differences, rows = list_differences(hubs), read_rows(hubs[1])
        check_condition(not differences, f"{len(differences)} rows differ after round {round_index}: {differences[:4]}")
        log_step("flagged rows:", sum(row[1] for row in rows.values()), [hub.get_status()["length"] for hub in hubs])


INIT_ARGUMENTS = ["--period-entries", get_option("period-entries", 1 << 24)]
run_fleet_scenario(run_test, OLD_BINARIES["0.4.0"], OLD_BINARIES["0.4.0"], INIT_ARGUMENTS)
