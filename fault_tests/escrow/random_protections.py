"""Protects and unprotects many items while devices are offline, wiped, moved or new, and checks that none is overdrawn.

Each device issues as much as its precheck allows. Only one device per item does so while it shows the item as
unprotected, so no two devices may take the same unit. Options, as `--name=value`: seed, items, steps, and `features`, a
list with commas of toggles, wipes, moves, joins, owners, counts, deliveries and bundles. Do not combine toggles with
owners: an offline owner takes the unreserved stock of an item whose protection has ended.
"""

import collections
import contextlib
import random
import shutil
import signal
import time

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import HOUR_SECONDS
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError

FEATURES = get_option("features", "toggles,wipes,moves,joins,counts,deliveries,bundles").split(",")
generator = random.Random(int(get_option("seed", 1)))


class Item:
    def __init__(self, name, early_device):
        self.name, self.early_device, self.shelf, self.history = name, early_device, 200, []
        self.is_protected = self.is_excluded = self.has_unsent_issue = False


class Run:
    def __init__(self, fleet):
        self.fleet, self.faults, self.counts = fleet, [], collections.Counter()
        self.devices = [fleet.add_device(f"tablet-{index}", ["north"]) for index in range(3)]
        self.sites = {device.name: "north" for device in self.devices}
        item_count = int(get_option("items", 250))
        self.items = [Item(f"item-{index}", generator.choice(self.devices)) for index in range(item_count)]
        fleet.hub.write_operations([build_stock("receive", "north", item.name, item.shelf) for item in self.items])
        self.connect(*self.devices)

    def connect(self, *devices):
        self.fleet.connect(*devices, idle_seconds=generator.choice((0, 1.5)))
        for item in self.items:
            item.has_unsent_issue &= item.early_device not in devices

    def log_fault(self, text):
        self.faults.append((time.monotonic(), f"    fault: {text}"))

    def send_operation(self, item, node, operation):
        try:
            receipt = node.write_operation(operation)
        except RequestError as error:
            if error.status not in (409, 503):
                raise
            return None
        item.history.append((time.monotonic(), f"{node.name} {operation} guaranteed: {receipt['guaranteed']}"))
        self.counts[operation["type"]] += 1
        return receipt

    def inject_fault(self):
        fleet, device = self.fleet, generator.choice(self.devices)
        fault = generator.choice(["link"] * 8 + FEATURES)
        if fault == "link" and not IS_CONTROL:
            fleet.disconnect(device) if device.proxy.is_open else self.connect(device)
            self.log_fault(f"{device.name} is {'online' if device.proxy.is_open else 'offline'}")
        elif fault == "wipes":
            device.stop_process(signal.SIGKILL)
            shutil.rmtree(device.directory / "data")
            # Lost issues of an unprotected item overstate its row until a count.
            for item in self.items:
                may_be_unprotected = "toggles" in FEATURES or not item.is_protected
                item.is_excluded |= item.early_device is device and item.has_unsent_issue and may_be_unprotected
            device.start_process()
            self.connect(device)
            self.log_fault(f"{device.name} is wiped and online")
        elif fault == "moves":
            self.sites[device.name] = "south" if self.sites[device.name] == "north" else "north"
            sites = [self.sites[device.name]]
            fleet.hub.write_confirmed({"type": "member.set_sites", "member": device.name, "sites": sites})
            self.log_fault(f"{device.name} is moved to {sites}")
        elif fault == "joins" and len(self.devices) < 5:
            self.devices.append(fleet.add_device(f"tablet-{len(self.devices)}", ["north"]))
            self.sites[self.devices[-1].name] = "north"
            self.log_fault(f"{self.devices[-1].name} has joined")
        elif fault == "owners":
            owner = generator.choice([device.name, "hub"])
            fleet.hub.write_confirmed({"type": "site.set", "site": "north", "escrow_owner": owner})
            self.log_fault(f"{owner} is the designated owner")
        elif fault == "bundles":
            source = generator.choice([other for other in self.devices if other is not device])
            with contextlib.suppress(RequestError):
                device.call_api("POST", "/v1/bundle", source.call_api("GET", "/v1/bundle"))
                self.log_fault(f"{device.name} imports the bundle of {source.name}")

    def issue_goods(self, item, node):
        row = node.get_stock_row("north", item.name)
        if not row.get("protected") and (node is not item.early_device or row.get("needs_recount")):
            return
        share = node.get_reserved_quantities(item=item.name).get(node.name, 0)
        for quantity in sorted({row["quantity"], row["quantity"] - row["reserved"], share, share // 2})[::-1]:
            quantity = quantity // generator.choice((1, 2, 4))
            operation = build_stock("issue", "north", item.name, quantity, before_count=[])
            if quantity > 0 and self.send_operation(item, node, operation):
                item.shelf -= quantity
                item.has_unsent_issue |= not row.get("protected")
                item.history.append((time.monotonic(), f"  shelf {item.shelf}, share {share}, row before {row}"))
                return

    def run_event(self, item):
        node, choice = generator.choice([*self.devices, self.fleet.hub]), generator.random()
        if choice < 0.2 and (not item.is_protected or ("toggles" in FEATURES and choice < 0.1)):
            item.is_protected = not item.is_protected
            # A device that gets no shares at the site is not awaited.
            item.is_excluded |= item.is_protected and self.sites[item.early_device.name] != "north"
            self.send_operation(item, self.fleet.hub, build_protection(item.name, item.is_protected))
        elif 0.2 < choice < 0.3 and "counts" in FEATURES:
            self.send_operation(item, node, node.build_count("north", item.name, item.shelf))
        elif 0.3 < choice < 0.45 and "deliveries" in FEATURES:
            operation = build_stock("receive", "north", item.name, 60, before_count=[])
            item.shelf += 60 * bool(self.send_operation(item, node, operation))
        else:
            self.issue_goods(item, generator.choice([node, node, item.early_device]))
        if item.shelf < 0 and not item.is_excluded:
            item.is_excluded = True
            check_condition(False, f"=== {item.name} ({len(item.history)} events) has {item.shelf}")
            print(*(text for _, text in sorted(item.history + self.faults)), sep="\n")


def run_test(fleet):
    run = Run(fleet)
    for _ in range(int(get_option("steps", 60))):
        run.inject_fault()
        for item in run.items:
            if generator.random() < 0.25 and not item.is_excluded:
                run.run_event(item)
        time.sleep(generator.choice((0, 1.2)))
        fleet.advance_time(HOUR_SECONDS)
    print(dict(run.counts), "excluded:", sum(item.is_excluded for item in run.items))


run_clock_scenario(run_test)
