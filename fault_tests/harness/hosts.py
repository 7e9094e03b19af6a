"""Runs kumo with its default ports on simulated hosts, inside private namespaces, and uses only its commands.

Each host has a network namespace, a boot id, a boot clock and XDG directories. Each site has a LAN and a NAT router.
Needs `unshare`, `nsenter`, `ip` and `nft`, and permission to create user namespaces.
"""

import contextlib
import fcntl
import json
import os
import queue
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import uuid
from pathlib import Path

from fault_tests.harness.options import BINARY
from fault_tests.harness.scenario import CLEANUP, enter_namespaces, require_setup, run_scenario
from fault_tests.harness.waiting import poll_until

DNS_ADDRESS = "198.51.100.53"
TUNSETIFF, IFF_TAP_NO_PI = 0x400454CA, 0x1002


def run_shell(command):
    result = subprocess.run(["sh", "-ec", command], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command}: {result.stderr}")
    return result.stdout


class Host:
    def __init__(self, network, name):
        self.network, self.name = network, name
        self.directory = network.directory / name
        self.data_directory = self.directory / "kumo"
        self.directory.mkdir()
        (self.directory / "state").mkdir()
        self.process = None
        self.interfaces = {}
        self.address = None
        run_shell(f"ip netns add {name}; ip -n {name} link set lo up")
        self.reset_boot()

    def reset_boot(self):
        self.boot_id = str(uuid.uuid4())
        (self.directory / "boot_id").write_text(self.boot_id + "\n")
        shutil.rmtree(self.directory / "run", ignore_errors=True)
        (self.directory / "run").mkdir(mode=0o700)
        self.boot_time = self.network.read_virtual_uptime() - 20

    def build_command(self, arguments):
        offset = int(self.network.elapsed_seconds - self.boot_time)
        command = [
            "nsenter",
            f"--net=/run/netns/{self.name}",
            "unshare",
            "-m",
            "-T",
            "--boottime",
            str(offset),
            "sh",
            "-ec",
            'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"',
            str(self.directory / "boot_id"),
        ]
        return command + [str(argument) for argument in arguments]

    def build_environment(self):
        return {
            **os.environ,
            "KUMO_DATA_DIR": str(self.data_directory),
            "XDG_RUNTIME_DIR": str(self.directory / "run"),
            "XDG_STATE_HOME": str(self.directory / "state"),
            "HOME": str(self.directory),
        }

    def run_command(self, *arguments, check=True, timeout=120, text=None):
        result = subprocess.run(
            self.build_command([BINARY, *arguments]),
            env=self.build_environment(),
            input=text or "",
            cwd=self.network.directory,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and result.returncode:
            raise RuntimeError(
                f"{self.name}: kumo {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
            )
        return result

    def run_json(self, *arguments, check=True, **options):
        return json.loads(self.run_command(*arguments, "--json", check=check, **options).stdout)

    def write_operation(self, operation, *arguments, check=True):
        return self.run_json("write", json.dumps(operation), *arguments, check=check)

    def get_status(self):
        return self.run_json("status", check=False)

    def get_stock_row(self, site, item):
        rows = self.run_json("stock", "--site", site, "--item", item)["items"]
        return rows[0] if rows else {"quantity": 0}

    def wait_until_confirmed(self):
        def is_confirmed():
            status = self.get_status()
            return status.get("quorum") and status["length"] == status["confirmed_length"]

        require_setup(
            poll_until(is_confirmed, 90, interval=0.3, ignore=()), f"{self.name} has unconfirmed entries or no quorum"
        )

    def start_process(self, *arguments, clock_error_seconds=0):
        offset = self.network.clock_offset + self.network.elapsed_seconds + clock_error_seconds
        arguments = [*arguments, f"--clock-offset-seconds={offset}"] if offset else arguments
        with open(self.directory / "log", "a") as log:
            self.process = subprocess.Popen(
                self.build_command([BINARY, "serve", *arguments]),
                stdin=subprocess.DEVNULL,
                env=self.build_environment(),
                stdout=log,
                stderr=log,
            )
        poll_until(
            lambda: self.process.poll() is not None or "error" not in self.get_status(), 30, interval=0.1, ignore=()
        )
        require_setup(
            self.process.poll() is None, f"{self.name} did not start: {(self.directory / 'log').read_text()[-600:]}"
        )

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait(60)
            self.process = None

    def cut_power(self):
        self.stop_process(signal.SIGKILL)
        self.reset_boot()

    def detach(self, interface="eth0"):
        if self.interfaces.pop(interface, None):
            run_shell(f"ip -n {self.name} link del {interface}")

    def attach(self, bridge, address, gateway, interface="eth0"):
        self.detach(interface)
        peer = self.network.allocate_interface_name()
        self.interfaces[interface], self.address = peer, address
        run_shell(
            f"ip link add {peer} type veth peer name {interface} netns {self.name}; ip link set {peer} master {bridge} up;"
            f"ip -n {self.name} addr add {address}/24 brd + dev {interface}; ip -n {self.name} link set {interface} up"
        )
        if gateway:
            run_shell(f"ip -n {self.name} route replace default via {gateway}")

    def attach_to_internet(self, subnet_index, host_index=10):
        """Gives the host the public address 100.64.SUBNET_INDEX.HOST_INDEX on a subnet of its own."""
        bridge = self.network.create_public_subnet(subnet_index)
        self.attach(bridge, f"100.64.{subnet_index}.{host_index}", f"100.64.{subnet_index}.1")

    def attach_to_site(self, site, host_index):
        self.attach(site.bridge, f"{site.prefix}.{host_index}", f"{site.prefix}.1")


class Site:
    """A LAN behind a NAT router."""

    def __init__(self, network, name, subnet_index, prefix):
        self.name, self.prefix, self.subnet_index, self.bridge = name, prefix, subnet_index, f"lan{subnet_index}"
        run_shell(f"ip link add {self.bridge} type bridge mcast_snooping 0; ip link set {self.bridge} arp off up")
        self.router = Host(network, f"router{subnet_index}")
        self.router.attach(self.bridge, f"{prefix}.1", None, "lan0")
        self.router.attach_to_internet(subnet_index)
        run_shell(
            f"nsenter --net=/run/netns/{self.router.name} sh -ec 'echo 1 > /proc/sys/net/ipv4/ip_forward;"
            'nft add table ip nat; nft add chain ip nat post "{ type nat hook postrouting priority 100; }";'
            "nft add rule ip nat post oifname eth0 masquerade;"
            'nft add table ip filter; nft add chain ip filter outage "{ type filter hook forward priority 0; }"\''
        )

    def add_delay(self, one_way_seconds, bits_per_second=10**9):
        """Passes the uplink's frames through two TAP devices, with a delay, a rate and a queue of 1 s in each direction."""
        index, port = self.subnet_index, self.router.interfaces["eth0"]
        descriptors = []
        run_shell(
            f"ip link add sat{index} type bridge; ip link set sat{index} arp off up; ip link set {port} master sat{index}"
        )
        for name, bridge in [(f"tapa{index}", f"sat{index}"), (f"tapb{index}", f"pub{index}")]:
            descriptors.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(descriptors[-1], TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_NO_PI))
            run_shell(f"ip link set {name} master {bridge} up")

        def read_frames(descriptor, frames):
            sent_at = 0
            while True:
                frame = os.read(descriptor, 65536)
                if sent_at < time.monotonic() + 1:
                    sent_at = max(sent_at, time.monotonic()) + len(frame) * 8 / bits_per_second
                    frames.put((sent_at + one_way_seconds, frame))

        def write_frames(descriptor, frames):
            while True:
                deadline, frame = frames.get()
                time.sleep(max(0, deadline - time.monotonic()))
                os.write(descriptor, frame)

        for source, target in [descriptors, descriptors[::-1]]:
            frames = queue.Queue()
            threading.Thread(target=read_frames, args=(source, frames), daemon=True).start()
            threading.Thread(target=write_frames, args=(target, frames), daemon=True).start()

    def set_uplink(self, is_up):
        rule = "flush chain ip filter outage" if is_up else "add rule ip filter outage drop"
        run_shell(f"nsenter --net=/run/netns/{self.router.name} nft {rule}")


class HostNetwork:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.hosts, self.dns_records, self.subnets = {}, {}, set()
        self.interface_count = self.elapsed_seconds = self.clock_offset = 0
        (self.directory / "resolv.conf").write_text(f"nameserver {DNS_ADDRESS}\n")
        resolver_path = os.path.realpath("/etc/resolv.conf")
        run_shell(
            "mount -t tmpfs none /run; mount -t tmpfs none /dev/shm; mkdir /run/netns; ip link set lo up;"
            f"ip addr add {DNS_ADDRESS}/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward"
        )
        if resolver_path.startswith("/run/"):
            run_shell(f"mkdir -p {os.path.dirname(resolver_path)}; touch {resolver_path}")
        run_shell(f"mount --bind {self.directory}/resolv.conf {resolver_path}")
        threading.Thread(target=self.serve_dns, daemon=True).start()

    def serve_dns(self):
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind((DNS_ADDRESS, 53))
        while True:
            query, client = server.recvfrom(512)
            offset, labels = 12, []
            while query[offset]:
                labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
                offset += query[offset] + 1
            address = self.dns_records.get(".".join(labels).lower())
            has_answer = bool(address) and query[offset + 1 : offset + 3] == b"\0\1"
            response = (
                query[:2]
                + struct.pack(">5H", 0x8180 if address else 0x8183, 1, has_answer, 0, 0)
                + query[12 : offset + 5]
            )
            if has_answer:
                response += b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 1, 4) + socket.inet_aton(address)
            try:
                server.sendto(response, client)
            except OSError:
                pass

    def read_virtual_uptime(self):
        return time.clock_gettime(time.CLOCK_BOOTTIME) + self.elapsed_seconds

    def allocate_interface_name(self):
        self.interface_count += 1
        return f"port{self.interface_count}"

    def create_public_subnet(self, index):
        if index not in self.subnets:
            self.subnets.add(index)
            run_shell(
                f"ip link add pub{index} type bridge mcast_snooping 0; ip addr add 100.64.{index}.1/24 dev pub{index};"
                f"ip link set pub{index} up"
            )
        return f"pub{index}"

    def create_host(self, name):
        self.hosts[name] = Host(self, name)
        return self.hosts[name]

    def create_site(self, name, subnet_index, prefix="192.168.1"):
        return Site(self, name, subnet_index, prefix)

    def create_hubs(self, count=3, init_arguments=lambda host: ()):
        """Follows steps 1 to 3 of "Deploy 15 hubs" in docs/operations.md."""
        hubs = []
        for index in range(count):
            hub = self.create_host(f"hub-{index:02}")
            hub.attach_to_internet(index + 1)
            self.dns_records[f"{hub.name}.example.org"] = hub.address
            arguments = ["--site", hub.name, "--advertise", f"{hub.name}.example.org:7400", *init_arguments(hub)]
            if index == 0:
                self.database_id = hub.run_command("init", "--name", hub.name, *arguments).stdout.strip()
                hub.start_process()
                hub.run_command("status", "--wait")
            else:
                key = hub.run_command(
                    "init", "--database", self.database_id, *arguments, "--peer", "hub-00=hub-00.example.org:7400"
                ).stdout.strip()
                hubs[0].run_command("member", "add", key, "--name", hub.name, "--role", "writer")
                hub.start_process()
                roles = ["--role", "confirmer", "--role", "writer"] + (["--role", "admin"] if index == 1 else [])
                hubs[0].run_command("member", "add", key, "--name", hub.name, *roles)
            hubs.append(hub)
        return hubs

    def enrol_device(self, admin, name, site, host_index, *invite_arguments):
        """Follows step 4 of "Deploy 15 hubs"."""
        device = self.create_host(name)
        device.attach_to_site(site, host_index)
        token = admin.run_command("invite", "--name", name, *invite_arguments).stdout.strip()
        device.run_command("join", token, "--site", site.name)
        device.start_process()
        return device

    def format_time(self, offset_seconds=0):
        """The simulated time plus `offset_seconds`, in RFC 3339."""
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + self.elapsed_seconds + offset_seconds))

    def advance_time(self, seconds):
        """Restarts each running node with its wall clock and boot clock `seconds` later, in the same boot."""
        running = [host for host in self.hosts.values() if host.process]
        for host in running:
            host.process.send_signal(signal.SIGTERM)
        for host in running:
            host.stop_process()
        self.elapsed_seconds += seconds
        for host in running:
            host.start_process()

    def close(self):
        for host in self.hosts.values():
            host.stop_process(signal.SIGKILL)


def run_hosts_scenario(scenario):
    """Runs `scenario(network)` on a HostNetwork without hosts."""
    enter_namespaces("-Urnmpf", "--kill-child", "--mount-proc")
    run_scenario(lambda root: scenario(CLEANUP.enter_context(contextlib.closing(HostNetwork(root)))))
