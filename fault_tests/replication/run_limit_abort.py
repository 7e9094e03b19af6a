"""G30, G13, G2, BR1, BR5, BR6: valid writes never crash a node.

A tablet with a backlog returns on an uplink whose upload direction is slow. While the backlog uploads, the hubs confirm
other writes, and the tablet saves 13,500 small writes, one per request.

Default: the tablet was restarted 50 times while offline. Nothing else happens.
--hubs: the tablet is never restarted. The quorum is then lost (one hub stops, one reboots), the upload finishes, and the
hubs accept 4,200 more writes.
--transfer: the tablet was restarted 60 times, so it spills nothing. A member is added, and the tablet exports a bundle.
--control makes no writes on a hub during the upload, so all of the tablet's entries have one checkpoint count.
"""

import base64
import contextlib
import http.client
import json
import os
import shutil
import subprocess
import sys
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    PacketNode,
    run_packet_scenario,
    start_packet_device,
    start_packet_hubs,
)
from fault_tests.harness.waiting import poll_until

WRITE_COUNT = 13500
TARGETS_HUBS, TARGETS_TRANSFER = "--hubs" in sys.argv, "--transfer" in sys.argv


def create_writer(node):
    connection = http.client.HTTPConnection(node.host, node.api_port, timeout=30)
    headers = {"Authorization": f"Bearer {node.token}"}

    def write_value(query=""):
        connection.request(
            "POST", "/v1/operations" + query, json.dumps({"type": "kv.put", "key": node.name, "value": 1}), headers
        )
        response = connection.getresponse()
        content = response.read()
        assert response.status == 200, content
        return json.loads(content)

    def wait_for_entry(entry_id):
        # Unlike a read with min_confirmed_length, this ends the hub's gathering of steady writes.
        connection.request("GET", f"/v1/operations/{entry_id}?wait=confirmed", None, headers)
        response = connection.getresponse()
        content = response.read()
        assert response.status == 200 and json.loads(content)["status"] == "confirmed", content

    return write_value, wait_for_entry


def run_test(network):
    hubs = start_packet_hubs(network, 3 if TARGETS_HUBS else 1)
    tablet = start_packet_device(network, hubs[0], "tablet", "camp")
    network.block_links([tablet], hubs)
    tablet.write_operations(
        [
            {"type": "kv.put", "key": f"photo/{index}", "value": base64.b64encode(os.urandom(48000)).decode()}
            for index in range(200)
        ]
    )
    for index in range(0 if TARGETS_HUBS else 60 if TARGETS_TRANSFER else 50):
        tablet.stop_process()
        tablet.start_process().put_value(f"start/{index}")
    network.set_links([tablet], hubs[:1], Direction(kbit=200), None)
    tablet.wait_until_ready()
    (write_on_hub, _), (write_on_tablet, wait_on_tablet) = create_writer(hubs[0]), create_writer(tablet)
    started_at, saved_count = time.monotonic(), 0
    running_nodes = [tablet, *hubs[:2]]
    with contextlib.suppress(ConnectionError, http.client.HTTPException):
        while saved_count < WRITE_COUNT:
            if time.monotonic() > started_at + 220:
                raise RuntimeError(f"only {saved_count} writes in 220 s; set TMPDIR to a faster disk")
            if not IS_CONTROL:
                wait_on_tablet(write_on_hub("?wait=confirmed")["id"])
            last_id = write_on_tablet()["id"]
            saved_count += 1
        if TARGETS_HUBS:
            hubs[2].stop_process()
            hubs[1].stop_process()
            shutil.rmtree(hubs[1].build_environment()["XDG_RUNTIME_DIR"])
            hubs[1].start_process()
        if TARGETS_TRANSFER:
            hubs[0].add_member(PacketNode(network, "other").initialize(hubs[0]), "writer")
            wait_on_tablet(write_on_hub("?wait=confirmed")["id"])
            assert tablet.send_request("GET", "/v1/bundle")[0] == 200
        network.set_links([tablet], hubs)
        poll_until(lambda: hubs[0].send_request("GET", f"/v1/operations/{last_id}")[0] == 200, 30)
        for _ in range(4200 * TARGETS_HUBS):
            write_on_hub()
    print(f"the tablet saved {saved_count} small writes; {time.monotonic() - started_at:.0f} s have elapsed")
    time.sleep(3)
    crashed_nodes = [node for node in running_nodes if node.process.poll() is not None]
    if not crashed_nodes:
        assert hubs[0].send_request("GET", f"/v1/operations/{last_id}")[0] == 200, hubs[0].describe_status()
        return None
    network.block_links(network.nodes, network.nodes)
    for node in crashed_nodes:
        print(
            f"{node.name} exited with {node.process.returncode}:",
            *node.log_path.read_text().splitlines()[-5:-1],
            sep="\n  ",
        )
        for _ in range(2):
            try:
                result = node.run_command("serve", check=False, timeout=5)
                print(
                    f"  a restart without any link exits with {result.returncode}: {result.stderr.splitlines()[-4:-3]}"
                )
            except subprocess.TimeoutExpired:
                print("  a restart without any link runs")
    return f"crashed: {[node.name for node in crashed_nodes]}"


run_packet_scenario(run_test)
