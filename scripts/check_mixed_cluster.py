#!/usr/bin/env python3
"""Runs clusters of another platform's kumo on loopback, alone and mixed with native nodes."""

import argparse
import json
import os
import random
import re
import shlex
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 180
BACKLOG_OPERATION_COUNT = 500
HUB_COUNT = 3
# Ports and a loopback address of its own keep concurrent runs apart.
# Wine binds a UDP port on every address.
FIRST_PORT = random.randrange(17400, 30000, 10)
HOST = f"127.{random.randint(100, 200)}.{random.randint(1, 254)}.1"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Node:
    """One data directory, and the process that serves it."""

    def __init__(self, root: Path, index: int, program: list[str]) -> None:
        self.root, self.program = root, program
        self.name = f"hub-{index}" if index < HUB_COUNT else f"device-{index}"
        self.listen, self.api = (f"{HOST}:{FIRST_PORT + 2 * index + offset}" for offset in (0, 1))
        self.environment = os.environ | {
            "XDG_RUNTIME_DIR": str(root / "runtime"),
            "XDG_STATE_HOME": str(root / "state"),
        }
        self.log_path = root / f"{self.name}.log"
        self.process: subprocess.Popen[bytes] | None = None

    def run_command(self, *arguments: str, standard_input: str = "") -> str:
        result = subprocess.run(
            [*self.program, *arguments, "--data-dir", self.name],
            cwd=self.root,
            env=self.environment,
            input=standard_input,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        if result.returncode != 0:
            raise RuntimeError(f"{self.name}: {arguments} failed: {result.stderr}")
        return result.stdout.strip()

    def initialize_directory(self, *arguments: str) -> str:
        addresses = ["--listen", self.listen, "--api", self.api]
        return self.run_command(
            "init", "--no-discovery", "--site", self.name, *addresses, *arguments
        )

    def start_process(self) -> None:
        command = [*self.program, "serve", "--data-dir", self.name]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                command,
                cwd=self.root,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        wait_until(f"{self.name} answers", lambda: bool(self.fetch_json("status")))

    def stop_process(self, signal_number: int = signal.SIGKILL) -> int | None:
        if self.process is None:
            return None
        self.process.send_signal(signal_number)
        return self.process.wait(TIMEOUT_SECONDS)

    def fetch_json(self, route: str) -> Any:
        """Returns an empty object while the node is starting or catching up."""
        assert self.process and self.process.poll() is None, f"{self.name} has exited"
        token = (self.root / self.name / "api-token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}"}
        request = urllib.request.Request(f"http://{self.api}/v1/{route}", headers=headers)
        try:
            return json.load(OPENER.open(request, timeout=TIMEOUT_SECONDS))
        except (urllib.error.URLError, ConnectionError):
            return {}

    def count_uplinks(self) -> Counter[str]:
        """Counts the uplinks in the log by their transport."""
        return Counter(re.findall(r"uplink established.*(QUIC|TCP)", self.log_path.read_text()))

    def receive_stock(self, operation_count: int, *arguments: str) -> int:
        """Saves operations that add one unit each, and returns their number."""
        operation = {"type": "stock.receive", "site": self.name, "quantity": 1}
        lines = [
            json.dumps(operation | {"item": f"rice-{index % 7}"})
            for index in range(operation_count)
        ]
        self.run_command("write", *arguments, standard_input="\n".join(lines))
        return operation_count


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected within {TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.2)


def wait_for_convergence(nodes: list[Node], expected_quantity: int) -> None:
    def is_converged() -> bool:
        states = {hub.fetch_json("status").get("confirmer_state") for hub in nodes[:HUB_COUNT]}
        digests = [node.fetch_json("digest?view=confirmed") for node in nodes]
        hashes = {(digest.get("order_hash"), digest.get("view_hash")) for digest in digests}
        rows = nodes[0].fetch_json("stock?view=confirmed").get("items", [])
        quantity = sum(int(row["quantity"]) for row in rows)
        return (
            states == {"current"}
            and all(digests)
            and len(hashes) == 1
            and quantity == expected_quantity
        )

    wait_until(f"equal confirmed views with quantity {expected_quantity}", is_converged)


def form_cluster(nodes: list[Node], *founder_arguments: str) -> None:
    founder = nodes[0]
    database = founder.initialize_directory("--name", founder.name, *founder_arguments)
    founder.start_process()
    founder.run_command("status", "--wait")
    for node in nodes[1:]:
        key = node.initialize_directory("--database", database, "--peer", founder.listen)
        addition = ["member", "add", key, "--name", node.name, "--role", "writer"]
        founder.run_command(*addition)
        node.start_process()
        node.run_command("status", "--wait")
        if node in nodes[:HUB_COUNT]:
            founder.run_command(*addition, "--role", "confirmer")
    wait_for_convergence(nodes, 0)


def check_directory_lock(node: Node) -> None:
    try:
        node.run_command("serve")
    except RuntimeError as error:
        assert "is locked" in str(error), error
    else:
        raise AssertionError(f"{node.name} ran twice")


def check_isolated_start(hub: Node, expected_state: str) -> None:
    """Without peers, only its boot marker can tell a hub that its disk is current."""
    hub.start_process()
    wait_until(f"{hub.name} has a state", lambda: bool(hub.fetch_json("status")["confirmer_state"]))
    state = hub.fetch_json("status")["confirmer_state"]
    assert state == expected_state, f"{hub.name} is {state}; expected {expected_state}"
    hub.stop_process()


def check_cluster(root: Path, nodes: list[Node], reboot_command: list[str] | None) -> None:
    hub, devices = nodes[0], nodes[HUB_COUNT:]
    form_cluster(nodes, "--planned-hubs", str(HUB_COUNT))
    check_directory_lock(hub)
    assert hub.stop_process(signal.SIGINT) == 0, "expected exit code 0 after SIGINT"
    shutil.copytree(root / hub.name, root / "backup")
    hub.start_process()
    wait_for_convergence(nodes, 0)
    quantity = sum(node.receive_stock(1, "--wait") for node in nodes)
    wait_for_convergence(nodes, quantity)
    print("  a write of each node is confirmed", flush=True)

    for node in nodes[:HUB_COUNT]:
        node.stop_process()
    for device in devices:
        quantity += device.receive_stock(BACKLOG_OPERATION_COUNT)
        device.stop_process()
    check_isolated_start(hub, "current")
    if reboot_command:
        subprocess.run(reboot_command, env=hub.environment, timeout=TIMEOUT_SECONDS, check=True)
        check_isolated_start(hub, "recovering")
        print("  a reboot invalidates the boot marker", flush=True)
    for node in nodes:
        node.start_process()
    wait_for_convergence(nodes, quantity)
    print("  offline writes survive SIGKILL of every node, and merge", flush=True)

    hub.run_command("bundle", "export", "hub.bundle")
    devices[-1].run_command("bundle", "import", "hub.bundle")
    for node in nodes:
        node.stop_process()
    shutil.rmtree(root / hub.name)
    shutil.copytree(root / "backup", root / hub.name)
    check_isolated_start(hub, "recovering")
    for node in nodes:
        node.start_process()
    wait_for_convergence(nodes, quantity)
    print("  a restored hub recovers from the others", flush=True)


def forward_datagrams(relay: socket.socket, hub_address: tuple[str, int]) -> None:
    """Forwards between the hub and every other address that has sent to `relay`."""
    device_addresses: set[tuple[str, int]] = set()
    while True:
        datagram, sender = relay.recvfrom(1 << 16)
        if sender[1] == hub_address[1]:  # Under wine, the hub answers from another IP.
            for address in device_addresses:
                relay.sendto(datagram, address)
        else:
            device_addresses.add(sender)
            relay.sendto(datagram, hub_address)


def check_quic_uplink(hub: Node, device: Node) -> None:
    """TCP is faster on loopback, so `device` dials a relay whose TCP port never answers."""
    with socket.create_server((HOST, 0)) as listener:
        relay = socket.socket(type=socket.SOCK_DGRAM)
        relay.bind(listener.getsockname())
        hub_address = (HOST, int(hub.listen.split(":")[1]))
        threading.Thread(target=forward_datagrams, args=(relay, hub_address), daemon=True).start()
        device.stop_process()
        previous_count = device.count_uplinks()["QUIC"]
        settings_path = device.root / device.name / "kumo.toml"
        settings = settings_path.read_text().replace(hub.listen, f"{HOST}:{relay.getsockname()[1]}")
        settings_path.write_text(f"configured_peers_only = true\n{settings}")
        device.start_process()
        device.run_command("status", "--wait")
        device.receive_stock(BACKLOG_OPERATION_COUNT, "--wait")
        assert device.count_uplinks()["QUIC"] > previous_count, f"{device.name} has no QUIC uplink"
        device.stop_process()
    print(f"  writes of {device.name} are confirmed over QUIC", flush=True)


def run_cluster(programs: list[list[str]], reboot_command: list[str] | None) -> None:
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        (root / "runtime").mkdir(mode=0o700)
        nodes = [Node(root, index, program) for index, program in enumerate(programs)]
        try:
            check_cluster(root, nodes, reboot_command)
            for device in nodes[HUB_COUNT:]:
                print(f"  uplinks of {device.name}: {dict(device.count_uplinks())}", flush=True)
                check_quic_uplink(nodes[0], device)
        except Exception:
            for path in sorted(root.glob("*.log")):
                print(f"{path.name}:", *path.read_text().splitlines()[-15:], sep="\n")
            raise
        finally:
            for node in nodes:
                node.stop_process()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--native", required=True, help="path of this machine's kumo")
    parser.add_argument(
        "--foreign", required=True, type=shlex.split, help="command that runs the other kumo"
    )
    parser.add_argument("--reboot-command", type=shlex.split, help="reboots the emulated system")
    arguments = parser.parse_args()
    native, foreign = [os.path.abspath(arguments.native)], arguments.foreign
    print("alone:", flush=True)
    run_cluster([foreign] * 4, arguments.reboot_command)
    print("mixed:", flush=True)
    run_cluster([foreign, native, foreign, foreign, native], arguments.reboot_command)


if __name__ == "__main__":
    main()
