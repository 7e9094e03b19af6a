#!/usr/bin/env python3
"""Runs TCP Cubic transfers over the truck's uplink of `kumo bench merge --packets`.

Run it in the benchmark's namespace: nsenter --target PID --user --net --preserve-credentials
"""

import argparse
import json
import pathlib
import socket
import threading
import time


def find_ip(directory: pathlib.Path, site: str) -> str:
    lines = (directory / "peers.txt").read_text().splitlines()
    return next(line for line in lines if line.startswith(site)).split("=")[1].split(":")[0]


def create_socket(ip: str) -> socket.socket:
    stream = socket.socket()
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    stream.bind((ip, 0))
    return stream


def send_forever(stream: socket.socket) -> None:
    while True:
        stream.sendall(bytes(1 << 16))


def run_transfer(
    hub_ip: str, hub_dial_ip: str, truck_ip: str, direction: str, byte_counts: dict[str, int]
) -> None:
    listener, truck = create_socket(hub_ip), create_socket(truck_ip)
    listener.listen()
    truck.connect((hub_dial_ip, listener.getsockname()[1]))
    hub = listener.accept()[0]
    sender, receiver = (truck, hub) if direction == "up" else (hub, truck)
    threading.Thread(target=send_forever, args=[sender], daemon=True).start()
    while chunk := receiver.recv(1 << 16):
        byte_counts[direction] += len(chunk)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="the benchmark's --directory")
    parser.add_argument("--downloads", type=int, default=1)
    parser.add_argument("--uploads", type=int, default=0)
    arguments = parser.parse_args()
    subnet = json.loads((arguments.directory / "plan.json").read_text())["subnet_number"]
    dial_ips = [find_ip(arguments.directory, site) for site in ("hub", "truck")]
    hub_ip, truck_ip = (ip.replace("127.1.", f"127.{subnet}.", 1) for ip in dial_ips)
    byte_counts = {"up": 0, "down": 0}
    for direction in ["down"] * arguments.downloads + ["up"] * arguments.uploads:
        transfer = [hub_ip, dial_ips[0], truck_ip, direction, byte_counts]
        threading.Thread(target=run_transfer, args=transfer, daemon=True).start()
    while True:
        time.sleep(5)
        print(byte_counts, flush=True)


if __name__ == "__main__":
    main()
