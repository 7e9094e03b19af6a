"""N10, G18: an invitation is void once any key has had its name.

An admin's laptop issues a token and loses its uplink. The hub's admin revokes the token as docs/networking.md says, by
adding and removing a member with that name. The laptop returns on a 2 Mbit/s downlink, and while it catches up,
the holder of the token runs `kumo join`, and repeats it if the error says so.
--control runs `kumo join` after the laptop has caught up.
"""

import base64
import os
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    PacketNode,
    put_and_wait,
    run_packet_scenario,
    start_packet_device,
    start_packet_hubs,
)
from fault_tests.harness.waiting import wait_until


def run_test(network):
    (hub,) = start_packet_hubs(network)
    laptop = start_packet_device(network, hub, "laptop", "camp", role="admin")
    token = laptop.run_command("invite", "--name", "guest", "--role", "admin", "--expires-in", "12h").stdout.split()[0]
    network.block_links([laptop], [hub])
    wait_until(lambda: not laptop.get_status()["peers"], "the end of the laptop's link")
    hub.write_operations(
        [
            {"type": "kv.put", "key": f"photo/{index}", "value": base64.b64encode(os.urandom(48000)).decode()}
            for index in range(100)
        ],
        wait="confirmed",
    )
    hub.add_member(PacketNode(network, "guest").initialize(hub), "reader")
    hub.run_command("member", "remove", "guest")
    assert put_and_wait(hub, "after-revocation", 8000)["status"] == "confirmed"
    network.set_links([laptop], [hub], Direction(delay=0.3, kbit=512), Direction(delay=0.3, kbit=2000))
    laptop.wait_until_ready()
    if IS_CONTROL:
        wait_until(lambda: laptop.has_key("after-revocation"), "the laptop to catch up")
    holder = PacketNode(network, "holder", "camp")
    for _ in range(10):
        result = holder.run_command("join", token, *holder.list_network_flags(), check=False)
        print("kumo join:", result.returncode, result.stderr.strip())
        if "repeat the command later" not in result.stderr:
            break
    wait_until(lambda: laptop.has_key("after-revocation"), "the laptop to catch up")
    time.sleep(3)
    members = hub.send_request("GET", "/v1/members")[1]["items"]
    print("members on the hub:", [(member["name"], member["roles"]) for member in members])
    if any(member["public_key"] == holder.read_identity().public_key for member in members):
        holder.start_process().wait_until_ready()
        return f"a revoked token enrolled an admin, which reads a later write: {holder.has_key('after-revocation')}"


run_packet_scenario(run_test)
