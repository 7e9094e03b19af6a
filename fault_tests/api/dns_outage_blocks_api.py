"""BR5, BR6, G11: an offline device must keep answering reads and writes.

Trigger: the hubs are configured by host name, and the DNS server does not answer, as when a camp's uplink is down.
With `--control` the DNS server answers NXDOMAIN at once, and the device is equally offline.
The script runs in new user, network and mount namespaces (`unshare`), with a mock DNS server on their loopback.
"""

import fcntl
import json
import os
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import enter_namespaces, run_scenario

HUB_NAME_COUNT = int(os.environ.get("HUB_NAME_COUNT", "15"))
OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", "60"))
REQUEST_TIMEOUT_SECONDS, MAX_LATENCY_SECONDS = 60, 5
RECEIVE = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1}
SIOCSIFFLAGS, IFF_UP = 0x8914, 1


def serve_dns(server, is_responsive):
    while True:
        query, address = server.recvfrom(512)
        if is_responsive:
            server.sendto(query[:2] + b"\x81\x83" + query[4:], address)


def start_dns_server(root, is_responsive):
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    fcntl.ioctl(server, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_dns, args=(server, is_responsive), daemon=True).start()
    (root / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", root / "resolv.conf", "/etc/resolv.conf"], check=True)


def measure_request(node, method, path, operations=None):
    start = time.monotonic()
    body = operations and "\n".join(map(json.dumps, operations))
    try:
        status = node.send_request(
            method, path, body, {"Content-Type": "application/x-ndjson"}, REQUEST_TIMEOUT_SECONDS
        )[0]
    except TimeoutError:
        status = "no response"
    return status, time.monotonic() - start


def run_test(root):
    start_dns_server(root, IS_CONTROL)
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    hub.write_operation(RECEIVE)
    wait_for_convergence([hub, tablet])
    hub.stop_process()
    tablet.stop_process()
    del tablet.environment["KUMO_NO_QUIC"]  # QUIC is on by default.
    tablet.start_process(*(f"--peer=hub-{index}=hub-{index}.kumo.test:7400" for index in range(HUB_NAME_COUNT)))
    time.sleep(OUTAGE_SECONDS)

    requests = {
        "stock": ("GET", "/v1/stock"),
        "a write of 1 operation": ("POST", "/v1/operations", [RECEIVE]),
        "stock of one item": ("GET", "/v1/stock?item=rice"),
        "handoffs": ("GET", "/v1/handoffs"),
        "history": ("GET", "/v1/history"),
        "the first page of `kumo stock`": ("GET", "/v1/stock?limit=10000"),
        "a write of 600 operations": ("POST", "/v1/operations", [RECEIVE] * 600),
    }
    violations = []
    with ThreadPoolExecutor(len(requests)) as pool:
        results = pool.map(lambda request: measure_request(tablet, *request), requests.values())
        for name, (status, seconds) in zip(requests, results):
            print(f"{name}: {status} after {seconds:.2f} s")
            if status != 200 or seconds > MAX_LATENCY_SECONDS:
                violations.append(f"{name}: {status} after {seconds:.0f} s")
    return violations


enter_namespaces("-Urnm")
run_scenario(run_test)
