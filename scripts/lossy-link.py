#!/usr/bin/env python3
"""Runs a command in a private network namespace with a real, lossy satellite link.

Packets to 192.0.2.2 return from that address to 192.0.2.1 after 300 ms, so one process can hold both
ends of a TCP connection. Packets from ports 7400 to 7499 get 2 Mbit/s, and others 512 kbit/s. Each
port in that range has its own link, with a queue of 1 s.

Usage: unshare --map-root-user --net scripts/lossy-link.py LOSS_PERCENT COMMAND...
"""

import collections
import fcntl
import heapq
import os
import random
import select
import struct
import subprocess
import sys
import time

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
DELAY_SECONDS, MAX_QUEUE_SECONDS = 0.3, 1.0
DOWN_BYTES_PER_SECOND, UP_BYTES_PER_SECOND = 250_000, 64_000


def open_device() -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"uplink", IFF_TUN_NO_PI))
    subprocess.run(["ip", "address", "add", "192.0.2.1/24", "dev", "uplink"], check=True)
    for name in ("uplink", "lo"):
        subprocess.run(["ip", "link", "set", name, "up"], check=True)
    return device


def forward_packets(device: int, loss_percent: float, process: subprocess.Popen[bytes]) -> None:
    packets: list[tuple[float, bytes]] = []
    idle_times: dict[tuple[bool, int], float] = collections.defaultdict(float)
    while process.poll() is None:
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else 0.1
        if select.select([device], [], [], timeout)[0]:
            packet, now = os.read(device, 2048), time.monotonic()
            source_port, target_port = struct.unpack("!HH", packet[20:24])
            is_down = 7400 <= source_port < 7500
            link = (is_down, source_port if is_down else target_port)
            if packet[0] == 0x45 and idle_times[link] < now + MAX_QUEUE_SECONDS:
                rate = DOWN_BYTES_PER_SECOND if is_down else UP_BYTES_PER_SECOND
                idle_times[link] = max(idle_times[link], now) + len(packet) / rate
                # Exchanging the two addresses leaves both checksums valid.
                reflected = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                if random.random() * 100 >= loss_percent:
                    heapq.heappush(packets, (idle_times[link] + DELAY_SECONDS, reflected))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(packets)[1])


if __name__ == "__main__":
    tun_device = open_device()
    command = subprocess.Popen(sys.argv[2:])
    forward_packets(tun_device, float(sys.argv[1]), command)
    sys.exit(command.returncode)
