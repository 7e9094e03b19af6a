"""One hub and its devices. A device reaches the hub only through its own `proxy`."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.api import get_common_digest
from fault_tests.harness.node import Node
from fault_tests.harness.options import BINARY
from fault_tests.harness.scenario import check_condition, run_scenario
from fault_tests.harness.waiting import poll_until, wait_until


class Fleet:
    """With `uses_bundles`, `synchronize` and `upload_entries` exchange bundles instead of opening a link."""

    def __init__(self, root):
        self.root, self.nodes, self.hubs, self.elapsed_seconds = root, [], [], 0
        self.device_binary, self.uses_bundles = BINARY, "--bundles" in sys.argv

    def create_node(self, name, binary=None):
        self.nodes.append(Node(self.root, name, binary=binary or self.device_binary, uses_quic=False))
        return self.nodes[-1]

    def start_hub(self, binary=BINARY, init_arguments=()):
        self.hub = self.create_node("hub", binary).initialize(None, *init_arguments).start_process().wait_until_ready()
        self.hubs = [self.hub]

    def enrol_device(self, name, sites=None, roles=("writer",), relay=None, member_name=None, binary=None):
        """Returns a new, stopped member, which is limited to `sites` unless that is None.

        With `relay`, it is on that device's LAN, and its proxy leads there instead of to the hub.
        """
        device, peer = self.create_node(name, binary), relay or self.hub
        device.site, device.proxy = relay.site if relay else name, device.add_proxy(peer, is_open=False)
        device.initialize(self.hub, "--peer", f"{peer.site}={device.proxy.address}")
        if sites:
            self.hub.write_confirmed({"type": "member.set_sites", "member": name, "sites": sites})
        role_flags = [f"--role={role}" for role in roles]
        self.hub.run_command("member", "add", device.public_key, "--name", member_name or name, *role_flags)
        return device

    def add_device(self, name, *arguments, serve_arguments=(), stays_connected=True, **options):
        """Enrols and starts a device, and waits until it has the hub's view."""
        device = self.enrol_device(name, *arguments, **options)
        device.proxy.set_open(True)
        self.connect(device.start_process(*serve_arguments), idle_seconds=0)
        device.proxy.set_open(stays_connected)
        return device

    def add_offline_device(self, name, **options):
        """Enrols and starts a device at the fleet's time, and synchronizes it once."""
        device = self.enrol_device(name, **options).start_process()
        if self.elapsed_seconds:
            device.call_api("PUT", "/v1/clock", {"advance_seconds": self.elapsed_seconds})
        self.synchronize(device)
        return device

    def connect(self, *devices, idle_seconds=2.5):
        """Connects `devices`, and waits until they and the hub have one confirmed order that stays for `idle_seconds`."""
        for device in devices:
            device.proxy.set_open(True)

        def is_idle():
            if digest := get_common_digest([self.hub, *devices]):
                time.sleep(idle_seconds)
                return digest == get_common_digest([self.hub, *devices])

        wait_until(is_idle, f"equal digests on the hub and {devices}", 90)

    def disconnect(self, *devices):
        for device in devices:
            device.proxy.set_open(False)

    def synchronize(self, *devices):
        """Connects each of `devices` in turn until it and the hub have the same confirmed order."""
        for device in devices:
            self.hub.wait_for_confirmation()
            if self.uses_bundles:
                self.exchange_bundles(device)
                continue
            device.proxy.set_open(True)

            def is_converged():
                return get_common_digest([device, self.hub]) and device.get_status()["quorum"]

            wait_until(is_converged, f"equal digests on {device} and the hub")
            # The device samples the hub's clock, and may save a `clock.verify`.
            time.sleep(0.3)
            wait_until(is_converged, f"equal digests on {device} and the hub")
            device.proxy.set_open(False)
            wait_until(lambda: not device.get_status()["quorum"], f"the disconnection of {device}")

    def exchange_bundles(self, device):
        if device.get_status()["state"] == "ready":
            self.hub.import_from(device)
            self.hub.wait_for_confirmation()
        device.import_from(self.hub)

    def upload_entries(self, device, last_receipt):
        """Connects the removed member `device` until the hub has confirmed `last_receipt`."""
        if self.uses_bundles:
            self.hub.import_from(device)
        device.proxy.set_open(not self.uses_bundles)
        self.hub.wait_until_confirmed(last_receipt["id"])
        device.proxy.set_open(False)

    def read_time(self):
        """Returns the simulated time in Unix seconds."""
        return time.time() + self.elapsed_seconds

    def advance_time(self, seconds):
        """Adds `seconds`, an integer, to the wall clock and the boot clock of each running node."""
        self.elapsed_seconds += seconds
        nodes = [node for node in self.nodes if node.is_running()]
        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(lambda node: node.call_api("PUT", "/v1/clock", {"advance_seconds": seconds}), nodes))

    def wait_for_reconciliation(self, site, item, timeout=30):
        """Returns whether the row's `needs_recount` is cleared within `timeout` seconds."""
        return bool(
            poll_until(lambda: not self.hub.get_stock_row(site, item, view="confirmed").get("needs_recount"), timeout)
        )

    def check_stock(self, site, item, shelf_quantity, lot="", accepts_early_receipt=False):
        """Checks that the hub's row equals `shelf_quantity`, has `needs_recount`, or is named by an open conflict.

        With `accepts_early_receipt`, an early receipt may name it instead.
        """
        self.hub.wait_for_confirmation()
        row = self.hub.get_stock_row(site, item, lot, view="confirmed")
        conflict_count = sum(
            any((goods["item"], goods["lot"]) == (item, lot) for goods in conflict["goods"])
            for conflict in self.hub.list_items("/v1/conflicts", site=site, view="confirmed")
        )
        early_receipt_count = accepts_early_receipt and sum(
            (line["item"], line["lot"]) == (item, lot) and site in (line["from"], line["to"])
            for line in self.hub.list_items("/v1/early-receipts", view="confirmed")
        )
        check_condition(
            row["quantity"] == shelf_quantity or row.get("needs_recount") or conflict_count or early_receipt_count,
            f"the shelf has {shelf_quantity}; the row is {row}, with {conflict_count} conflicts",
        )

    def check_exact_stock(self, site, item, shelf_quantity, lot=""):
        """Checks that the hub's row equals `shelf_quantity`, even if it is flagged."""
        self.hub.wait_for_confirmation()
        row = self.hub.get_stock_row(site, item, lot, view="confirmed")
        check_condition(row["quantity"] == shelf_quantity, f"the shelf has {shelf_quantity}; the row is {row}")

    def list_conflict_ids(self):
        return {conflict["id"] for conflict in self.hub.list_items("/v1/conflicts", view="confirmed")}

    def require_open_conflicts(self, receipts):
        """Raises a setup error unless the hub's open conflicts are exactly the entries of `receipts`."""
        actual_ids, expected_ids = self.list_conflict_ids(), {receipt["id"] for receipt in receipts}
        if actual_ids != expected_ids:
            raise RuntimeError(f"the open conflicts are {sorted(actual_ids)}; expected {sorted(expected_ids)}")

    def check_reconciled_stock(self, site, item, shelf_quantity):
        """Like `check_stock`, after the leader has had 20 s to reconcile the row."""
        self.hub.wait_for_confirmation()
        self.wait_for_reconciliation(site, item, 20)
        self.check_stock(site, item, shelf_quantity)


def run_fleet_scenario(scenario, hub_binary=BINARY, device_binary=BINARY, init_arguments=()):
    """Runs `scenario(fleet)` on a fleet that has only its hub."""

    def start_scenario(root):
        fleet = Fleet(root)
        fleet.device_binary = device_binary
        fleet.start_hub(hub_binary, init_arguments)
        return scenario(fleet)

    run_scenario(start_scenario)
