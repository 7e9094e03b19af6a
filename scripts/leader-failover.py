#!/usr/bin/env python3
"""Measures confirmation while the leader is dead, has a slow disk, or has slow or lossy links.

Each hub runs in its own network namespace, and this script forwards their packets with a round trip
of 100 ms. Every live hub gets writes in turn, 20 per second in all. It needs `ip` and `cc`.

Usage: unshare --map-root-user --net scripts/leader-failover.py KUMO [OPTIONS]
"""

import argparse
import contextlib
import ctypes
import fcntl
import heapq
import itertools
import json
import os
import random
import select
import signal
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

TUNSETIFF, IFF_TUN_NO_PI, CLONE_NEWNET = 0x400454CA, 0x1001, 0x40000000
CLIENT_OCTET = 254
ONE_WAY_SECONDS, WRITE_INTERVAL_SECONDS, WARMUP_SECONDS = 0.05, 0.05, 10
SLOW_SYNC_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int delay_sync(long call, int file) {
    if (access(getenv("SLOW_SYNC_FLAG"), F_OK) == 0) usleep(1000 * atoi(getenv("SLOW_SYNC_MS")));
    return syscall(call, file);
}
int fsync(int file) { return delay_sync(SYS_fsync, file); }
int fdatasync(int file) { return delay_sync(SYS_fdatasync, file); }
"""

Hub = dict[str, Any]


class Network:
    """Forwards packets between TUN devices, by the last octet of their addresses."""

    def __init__(self) -> None:
        self.devices: dict[int, int] = {}
        self.faulty_octet, self.added_seconds, self.loss_probability = 0, 0.0, 0.0

    def add_device(self, octet: int) -> None:
        self.devices[octet] = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.devices[octet], TUNSETIFF, struct.pack("16sH", b"mesh", IFF_TUN_NO_PI))
        subprocess.run(["ip", "address", "add", f"192.0.2.{octet}/24", "dev", "mesh"], check=True)
        for name in ("mesh", "lo"):
            subprocess.run(["ip", "link", "set", name, "up"], check=True)

    def forward_packets(self) -> None:
        packets: list[tuple[float, bytes]] = []
        while True:
            timeout = max(0, packets[0][0] - time.monotonic()) if packets else None
            for device in select.select(self.devices.values(), [], [], timeout)[0]:
                packet = os.read(device, 2048)
                octets, delay = (packet[15], packet[19]), ONE_WAY_SECONDS
                if CLIENT_OCTET in octets:
                    delay = 0
                elif self.faulty_octet in octets:
                    delay += self.added_seconds
                    if random.random() < self.loss_probability:
                        continue
                if packet[0] == 0x45 and packet[19] in self.devices:
                    heapq.heappush(packets, (time.monotonic() + delay, packet))
            while packets and packets[0][0] <= time.monotonic():
                packet = heapq.heappop(packets)[1]
                os.write(self.devices[packet[19]], packet)


def enter_new_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace; see --help")


@contextlib.contextmanager
def run_hubs(options: argparse.Namespace, directory: Path, network: Network) -> Iterator[list[Hub]]:
    library = directory / "slow-sync.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
    subprocess.run(compiler, input=SLOW_SYNC_SOURCE, text=True, check=True)
    octets, secret, launchers = range(1, options.hubs + 1), os.urandom(16).hex(), []
    hosts = ",".join(f"192.0.2.{octet}" for octet in octets)
    try:
        for octet in octets:
            enter_new_namespace()
            network.add_device(octet)
            command = [options.kumo, "cluster", "host", "--directory", f"{directory}/{octet}"]
            command += ["--host", f"192.0.2.{octet}", "--hub-hosts", hosts, "--camp-hosts", hosts]
            command += ["--confirmers", str(options.hubs), "--devices", "0"]
            environment = os.environ | {
                "KUMO_CLUSTER_SECRET": secret,
                "LD_PRELOAD": str(library),
                "SLOW_SYNC_FLAG": f"{directory}/slow-sync-{octet}",
                "SLOW_SYNC_MS": str(options.sync_delay_ms),
            }
            launchers.append(subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL))
        enter_new_namespace()
        network.add_device(CLIENT_OCTET)
        threading.Thread(target=network.forward_packets, daemon=True).start()
        paths = [directory / str(octet) / "cluster.json" for octet in octets]
        while not all(path.exists() for path in paths):
            if any(launcher.poll() is not None for launcher in launchers):
                raise RuntimeError("`kumo cluster host` exited before its hub was ready")
            time.sleep(0.1)
        yield [json.loads(path.read_text())["nodes"][0] for path in paths]
    finally:
        for launcher in launchers:
            launcher.terminate()
        for launcher in launchers:
            launcher.wait()


def fetch_json(hub: Hub, path: str, body: bytes | None = None) -> Any:
    headers = {"Authorization": f"Bearer {hub['token']}", "Content-Type": "application/json"}
    request = urllib.request.Request(hub["api_url"] + path, body, headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=120) as response:
        return json.load(response)


def find_leader_index(hubs: list[Hub], observer: Hub) -> int:
    while (name := fetch_json(observer, "/v1/status")["leader"]) is None:
        time.sleep(0.1)
    return [hub["name"] for hub in hubs].index(name)


def measure_write(hub: Hub) -> tuple[float, float]:
    """Returns when a write at `hub` started, and when `hub` reported it as confirmed."""
    start = time.monotonic()
    operation = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1}
    receipt = fetch_json(hub, "/v1/operations", json.dumps(operation).encode())
    while receipt["status"] != "confirmed":
        receipt = fetch_json(hub, f"/v1/operations/{receipt['id']}?wait=confirmed")
    return start, time.monotonic()


def measure_fault(
    options: argparse.Namespace, directory: Path, network: Network, hubs: list[Hub]
) -> dict[str, Any]:
    """The figures are those of the writes at hubs other than the faulty one."""
    time.sleep(WARMUP_SECONDS + random.random())
    leader_index = find_leader_index(hubs, hubs[0])
    leader, observer, leader_indexes = hubs[leader_index], hubs[leader_index - 1], [leader_index]
    fault_step, start, futures = round(2 / WRITE_INTERVAL_SECONDS), time.monotonic(), []
    writers = itertools.cycle(hub for hub in hubs if hub is not leader or not options.power_loss)
    with ThreadPoolExecutor(1024) as executor:
        for step in range(fault_step + round(options.seconds / WRITE_INTERVAL_SECONDS)):
            time.sleep(max(0, start + step * WRITE_INTERVAL_SECONDS - time.monotonic()))
            if step == fault_step:
                network.added_seconds = options.added_round_trip_ms / 2000
                network.loss_probability = options.loss_percent / 100
                network.faulty_octet = leader_index + 1
                (directory / f"slow-sync-{leader_index + 1}").touch()
                if options.power_loss:
                    network.loss_probability = 1
                    os.kill(leader["pid"], signal.SIGSTOP)
            hub = next(writers)
            futures.append((hub, executor.submit(measure_write, hub)))
            if step % 5 == 0:
                name = fetch_json(observer, "/v1/status")["leader"]
                leader_indexes += [index for index, hub in enumerate(hubs) if hub["name"] == name]
        network.faulty_octet *= options.power_loss
    writes = [future.result() for hub, future in futures if hub is not leader]
    confirmed_times = sorted(end for _, end in writes)
    pauses = [later - earlier for earlier, later in itertools.pairwise(confirmed_times)]
    latencies = sorted(end - start for start, end in writes)
    return {
        "longest_pause_seconds": round(max(pauses), 2),
        "pauses_over_1_second": sum(pause > 1 for pause in pauses),
        "median_latency_seconds": round(latencies[len(latencies) // 2], 2),
        "longest_latency_seconds": round(latencies[-1], 2),
        "leaders": [index for index, _ in itertools.groupby(leader_indexes)],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kumo", help="path of the program")
    parser.add_argument("--hubs", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=30, help="duration of the fault")
    parser.add_argument("--power-loss", action="store_true")
    parser.add_argument("--sync-delay-ms", type=int, default=0)
    parser.add_argument("--added-round-trip-ms", type=float, default=0)
    parser.add_argument("--loss-percent", type=float, default=0, help="of packets, each way")
    options, network = parser.parse_args(), Network()
    with tempfile.TemporaryDirectory() as name, run_hubs(options, Path(name), network) as hubs:
        print(json.dumps(measure_fault(options, Path(name), network, hubs)))


if __name__ == "__main__":
    main()
