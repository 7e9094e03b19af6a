"""A fleet with wall clock errors, reboots and further hubs.

Each process runs in its own mount and time namespaces, which give it a boot id and a boot clock.
"""

import json
import signal
import uuid

from fault_tests.harness.fleet import Fleet
from fault_tests.harness.node import Node
from fault_tests.harness.scenario import run_scenario


def build_boot_prefix(boot_id_path, boot_offset_seconds):
    """Returns a command prefix that sets the boot id and shifts the boot clock."""
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"'
    return ["unshare", "-UrmT", "--boottime", str(boot_offset_seconds), "sh", "-ec", script, str(boot_id_path)]


class ClockNode(Node):
    def __init__(self, fleet, name, binary):
        super().__init__(fleet.root, name, binary=binary, uses_quic=False)
        self.fleet, self.boot_id_path = fleet, fleet.root / f"{name}-boot-id"
        self.clock_error_seconds = fleet.initial_clock_errors.get(name, 0)
        self.boot_id_path.write_text(f"{uuid.uuid4()}\n")

    def build_command(self, *arguments, boot_offset_seconds=0):
        return [*build_boot_prefix(self.boot_id_path, boot_offset_seconds), *super().build_command(*arguments)]

    def build_serve_command(self, *arguments):
        """Starts the node at the fleet's time. Its wall clock is wrong by `clock_error_seconds`."""
        clock_path, offset = self.data_directory / "clock.json", self.fleet.elapsed_seconds
        if clock_path.exists():
            offset -= json.loads(clock_path.read_text())["version_1"]["advance_ms"] // 1000
        flag = f"--clock-offset-seconds={offset + self.clock_error_seconds}"
        return self.build_command("serve", flag, *arguments, boot_offset_seconds=offset)

    def restart_process(self, clock_error_seconds=None, is_reboot=False, signal_number=signal.SIGTERM):
        self.stop_process(signal_number)
        if clock_error_seconds is not None:
            self.clock_error_seconds = clock_error_seconds
        if is_reboot:
            self.boot_id_path.write_text(f"{uuid.uuid4()}\n")
        self.start_process()


class ClockFleet(Fleet):
    def __init__(self, root):
        super().__init__(root)
        self.initial_clock_errors = {}

    def create_node(self, name, binary=None):
        self.nodes.append(ClockNode(self, name, binary or self.device_binary))
        return self.nodes[-1]

    def start_hubs(self, hub_count):
        self.start_hub()
        for index in range(1, hub_count):
            hub = self.create_node(f"hub-{index}")
            hub.initialize(self.hub, *(f"--peer={peer.site}={peer.address}" for peer in self.hubs))
            self.hub.add_member(hub, "writer")
            hub.start_process()
            self.hub.add_member(hub, "writer", "confirmer")
            hub.wait_until_current()
            self.hubs.append(hub)


def run_clock_scenario(scenario, hub_count=1):
    """Runs `scenario(fleet)` on a ClockFleet that has only its hubs."""

    def start_scenario(root):
        fleet = ClockFleet(root)
        fleet.start_hubs(hub_count)
        return scenario(fleet)

    run_scenario(start_scenario)
