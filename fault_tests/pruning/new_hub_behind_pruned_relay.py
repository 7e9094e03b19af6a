"""O2, G29, G14: a running, connected member can be made a hub, as in "Deploy 15 hubs", in a database of any age.

A depot has a tablet, which has pruned its history. A new machine at that depot is added as a writer, and then as a
confirmer. It has the hub as a peer, and can reach it. With --control, the tablet has not pruned.
"""

import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_promotion(cluster):
    hub, tablet, new_hub = (
        cluster.create_node("hub-0"),
        cluster.create_node("depot-1", "depot"),
        cluster.create_node("hub-1", "depot"),
    )
    cluster.start_database(hub, {tablet: ("writer",)}, "--planned-hubs", "4")
    # The member with the lowest key becomes the site's relay. Half of all keys have that order.
    for attempt in range(64):
        new_hub.directory = cluster.root / f"hub-1-{attempt}"
        new_hub.initialize(hub)
        if new_hub.public_key > tablet.public_key:
            break
    write_filler_entries(hub, 1000)
    while not IS_CONTROL and tablet.send_request("GET", "/v1/history?from=0&limit=1")[0] != 410:
        write_filler_entries(hub, 100000, 24)
        cluster.wait_until_synchronized(hub, [tablet])

    member_arguments = ["member", "add", new_hub.public_key, "--name", new_hub.name, "--role", "writer"]
    hub.run_command(*member_arguments)
    new_hub.start_process()
    cluster.wait_until_synchronized(hub, [new_hub])
    wait_until(
        lambda: [peer["name"] for peer in new_hub.get_status()["peers"]] == [tablet.name],
        "the site's single uplink",
        90,
    )
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        result = hub.run_command(*member_arguments, "--role", "confirmer", check=False)
        if result.returncode == 0:
            return []
    print(new_hub.describe_status())
    return [f"the promotion still fails after 90 s: {result.stderr.strip()}"]


run_mesh_scenario(check_promotion)
