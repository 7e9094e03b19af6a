"""Nodes with mDNS on one bridge, inside private namespaces with no outside interface."""

import subprocess

from fault_tests.harness.node import Node
from fault_tests.harness.scenario import enter_namespaces, run_scenario
from fault_tests.harness.waiting import measure_until, wait_until


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


class LanNode(Node):
    """A node in its own network namespace, at the address `ip` of 192.0.2.0/24."""

    uses_discovery = True

    def __init__(self, root, name, ip):
        super().__init__(root, name)
        self.host = ip
        run_ip(f"netns add {name}")
        run_ip(f"-n {name} link set lo up")
        self.add_adapter()

    def add_adapter(self):
        mac_address = f"02:00:00:00:00:{int(self.host.split('.')[3]):02x}"
        run_ip(f"link add {self.name} type veth peer name eth0 address {mac_address} netns {self.name}")
        run_ip(f"link set {self.name} master lan up")
        run_ip(f"-n {self.name} address add {self.host}/24 dev eth0")
        run_ip(f"-n {self.name} link set eth0 up")

    def build_command(self, *arguments):
        return ["ip", "netns", "exec", self.name, *super().build_command(*arguments)]

    def list_network_flags(self):
        return ["--site", self.site, "--listen", self.address, "--api", f"0.0.0.0:{self.api_port}"]

    def initialize(self, founder=None, site="hub", listen_ip="0.0.0.0"):
        self.site, self.address = site, f"{listen_ip}:7400"
        return super().initialize(founder, configured_peers_only=False)


def run_lan_scenario(scenario):
    """Runs `scenario(root)` beside the bridge `lan`."""

    def start_scenario(root):
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        run_ip("link set lo up")
        run_ip("link add lan up type bridge mcast_snooping 0")
        run_ip("address add 192.0.2.254/24 dev lan")
        return scenario(root)

    enter_namespaces("-Urnm")
    run_scenario(start_scenario)


def create_offline_devices(root, uses_specific_ip):
    """Returns two stopped, enrolled devices of one site that have the data and know no address. The hub is stopped."""
    hub = LanNode(root, "hub", "192.0.2.1").initialize().start_process("--no-discovery").wait_until_ready()
    devices = [LanNode(root, f"device-{index}", f"192.0.2.{index + 2}") for index in range(2)]
    for device, is_specific in zip(devices, uses_specific_ip):
        hub.add_member(device.initialize(hub, "camp", device.host if is_specific else "0.0.0.0"), "writer")
    hub.run_command("bundle", "export", str(root / "bundle"))
    hub.stop_process()
    for device in devices:
        device.start_process("--no-discovery").run_command("bundle", "import", str(root / "bundle"))
        wait_until(
            lambda: "id" in device.send_value(device.name, wait="confirmed", timeout_ms=1)[1],
            f"a write on {device.name}",
        )
        device.stop_process()
    return devices


def measure_replication(source, target, key, timeout):
    """Writes `key` on `source`. Returns the seconds until `target` shows it, or None after `timeout` seconds."""
    wait_until(lambda: "id" in source.send_value(key, wait="confirmed", timeout_ms=1)[1], f"a write on {source.name}")
    seconds = measure_until(lambda: target.send_request("GET", f"/v1/kv/{key}")[0] == 200, timeout)
    print(
        f"{key!r} "
        + (f"was not replicated in {timeout} s" if seconds is None else f"was replicated after {seconds:.1f} s")
    )
    return seconds
