"""Adds simulated time, wall clock errors, reboots and further hubs to the fleet of `rights_support`.

Each process runs in its own mount and time namespaces, which give it a boot id and a boot clock.
"""

import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from fault_tests.harness.rights_support import *

MINUTE, HOUR, DAY = 60, 3600, 86_400
# The leader reconciles a row after 5 s without a new flag.
RECONCILE_SECONDS = 8


class ClockNode(Node):
    def __init__(self, fleet, name, binary):
        super().__init__(fleet.root, name, binary)
        self.fleet, self.boot_id_path = fleet, fleet.root / f"{name}-boot-id"
        self.clock_error_seconds = fleet.initial_clock_errors.get(name, 0)
        self.boot_id_path.write_text(f"{uuid.uuid4()}\n")

    def build_command(self, *arguments, boot_offset_seconds=0):
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"'
        namespaces = ["unshare", "-UrmT", "--boottime", str(boot_offset_seconds), "sh", "-ec", script]
        return [*namespaces, str(self.boot_id_path), self.binary, *arguments, "--data-dir", str(self.directory)]

    def run_command(self, *arguments, check=True):
        command = self.build_command(*arguments)
        result = subprocess.run(command, capture_output=True, text=True, env=self.environment, timeout=120)
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, *arguments):
        """Starts the node at the fleet's time. Its wall clock is wrong by `clock_error_seconds`."""
        clock_path, offset = self.directory / "data/clock.json", self.fleet.elapsed_seconds
        if clock_path.exists():
            offset -= json.loads(clock_path.read_text())["version_1"]["advance_ms"] // 1000
        flag = f"--clock-offset-seconds={offset + self.clock_error_seconds}"
        with open(self.root / f"{self.name}.log", "a") as log:
            command = self.build_command("serve", flag, *arguments, boot_offset_seconds=offset)
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        wait_until(lambda: self.process.poll() is not None or self.get_json("/v1/status"), f"the API of {self.name}")
        if self.process.poll() is not None:
            raise RuntimeError(f"{self.name} exited: {Path(log.name).read_text()[-1000:]}")

    def restart_process(self, clock_error_seconds=None, is_reboot=False, signal_number=signal.SIGTERM):
        self.stop_process(signal_number)
        if clock_error_seconds is not None:
            self.clock_error_seconds = clock_error_seconds
        if is_reboot:
            self.boot_id_path.write_text(f"{uuid.uuid4()}\n")
        self.start_process()

    def get_form_row(self, site, item, lot=""):
        """Returns the stock row as a count's form shows it."""
        rows = self.list_items("stock", site=site, item=item, instances="true", emptied="true")
        return next((row for row in rows if row["lot"] == lot), {"quantity": 0})

    def build_count(self, site, item, counted, **fields):
        row = self.get_form_row(site, item)
        form = {"instance": row["instance"]} if "instance" in row else {}
        return build_stock("count", site, item, counted, observed_quantity=row["quantity"], **form, **fields)

    def write_count(self, site, item, counted, **fields):
        return self.write_operation(self.build_count(site, item, counted, **fields))


class ClockFleet(Fleet):
    def __init__(self, root):
        super().__init__(root)
        self.elapsed_seconds, self.hubs, self.initial_clock_errors = 0, [], {}

    def create_node(self, name, binary=BINARY):
        self.nodes.append(ClockNode(self, name, binary))
        return self.nodes[-1]

    def start_hubs(self, hub_count):
        self.start_hub(BINARY)
        self.hubs = [self.hub]
        for index in range(1, hub_count):
            hub = self.create_node(f"hub-{index}")
            peers = [f"--peer={peer.site}=127.0.0.1:{peer.peer_port}" for peer in self.hubs]
            hub.initialize("--database", self.hub.database_id, *peers)
            self.hub.run_command("member", "add", hub.public_key, "--name", hub.name, "--role=writer")
            hub.start_process()
            self.hub.run_command(
                "member", "add", hub.public_key, "--name", hub.name, "--role=writer", "--role=confirmer"
            )
            wait_until(lambda hub=hub: hub.get_json("/v1/status")["confirmer_state"] == "current", "the promotion")
            self.hubs.append(hub)

    def read_time(self):
        return time.time() + self.elapsed_seconds

    def advance_time(self, seconds):
        """Adds `seconds`, an integer, to every wall clock and boot clock."""
        self.elapsed_seconds += seconds
        nodes = [node for node in self.nodes if node.process and node.process.poll() is None]
        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(lambda node: node.send_request("PUT", "/v1/clock", {"advance_seconds": seconds}), nodes))

    def check_stock_row(self, site, item, shelf_quantity):
        """Checks that the row equals `shelf_quantity`, has `needs_recount`, or that a conflict is open."""
        row, conflicts = self.hub.get_stock_row(site, item), self.hub.list_items("conflicts")
        is_met = row["quantity"] == shelf_quantity or row.get("needs_recount") or conflicts
        self.check_condition(is_met, f"the shelf has {shelf_quantity}, the row is {row}, the conflicts are {conflicts}")


def format_time(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def run_scenario(scenario, hub_count=1):
    """Runs `scenario(fleet)`, and exits with 1 if one of its checks failed."""
    fleet = ClockFleet(Path(tempfile.mkdtemp(prefix="kumo-trucks-")))
    try:
        fleet.start_hubs(hub_count)
        scenario(fleet)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for node in fleet.nodes:
            node.stop_process(signal.SIGKILL)
        shutil.rmtree(fleet.root, ignore_errors=True)
    sys.exit(1 if fleet.failures else 0)


def dispatch_rice(hub, shipment, quantity):
    hub.write_confirmed(build_stock("receive", "depot", "rice", quantity))
    lines = [{"item": "rice", "quantity": quantity}]
    hub.write_confirmed(
        {"type": "shipment.dispatch", "shipment": shipment, "from": "depot", "to": "north", "lines": lines}
    )


def receive_rice(node, shipment, expected, quantity):
    route = {"shipment": shipment, "from": "depot", "to": "north", "site": "north"}
    lines = [{"item": "rice", "expected": expected, "quantity": quantity}]
    return node.write_operation({"type": "shipment.receive", **route, "lines": lines})


def acknowledge_loss(node, quantity):
    return node.write_operation({"type": "loss.acknowledge", "site": "north", "item": "rice", "quantity": quantity})


def sum_losses(node):
    return sum(row["quantity"] for row in node.list_items("losses"))


def receive_lot(fleet, lot, remaining_days):
    """Receives 100 units of insulin at `north` that expire in `remaining_days`."""
    expires_on = format_time(fleet.read_time() + remaining_days * DAY)[:10]
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100, lot=lot))
    fleet.hub.write_confirmed({"type": "lot.set", "item": "insulin", "lot": lot, "expires_on": expires_on})


def read_report_line(fleet, item):
    """Returns the line of `item` at `north` in the report from an hour ago until tomorrow."""
    period = {"from": format_time(fleet.read_time() - HOUR), "to": format_time(fleet.read_time() + DAY)}
    lines = fleet.hub.get_json("/v1/reports/period", site="north", **period)["items"]
    return next(line for line in lines if line["item"] == item)
