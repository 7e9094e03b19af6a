"""O15, H15: a removal must remove the member that it was issued for, not a later member with the same name.

An admin's laptop saves the removal of a lost tablet and loses its uplink (202 `pending`). The operator repeats the
removal on a hub, and enrols the replacement under the same name. The laptop then reconnects.
With --control, the replacement has another name.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_replacement(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    laptop, lost_tablet = cluster.create_node("laptop"), cluster.create_node("tablet-7")
    replacement = cluster.create_node("replacement", name="tablet-8" if IS_CONTROL else "tablet-7")
    roles = {hub: ("confirmer", "writer") for hub in hubs[1:]}
    cluster.start_database(hubs[0], {**roles, laptop: ("admin", "writer"), lost_tablet: ("writer",)})
    lost_tablet.stop_process(signal.SIGKILL)

    network = cluster.network
    network.set_delay([laptop], cluster.nodes, 0.3)
    length = laptop.get_status()["length"]
    with ThreadPoolExecutor() as executor:
        request = executor.submit(laptop.send_request, "DELETE", "/v1/members/tablet-7")
        wait_until(lambda: laptop.get_status()["length"] > length, "the saved removal", interval=0.005)
        network.partition_nodes([laptop], cluster.nodes)
        status_code, removal = request.result()
    if status_code != 202:
        raise RuntimeError(f"the removal on the laptop returned {status_code}; expected 202")

    hubs[0].run_command("member", "remove", "tablet-7")
    replacement.initialize(hubs[0])
    hubs[0].set_roles(replacement, "writer")
    replacement.start_process()
    replacement.wait_until_ready()
    print("first write of the replacement:", replacement.send_value("before", wait="confirmed", timeout_ms=20000)[1])

    # The replacement works offline while the laptop reconnects.
    network.heal_partitions()
    network.partition_nodes([replacement], cluster.nodes)
    write = replacement.send_value("offline")[1]
    print("pending removal:", laptop.get_body(f"/v1/operations/{removal['id']}?wait=confirmed&timeout_ms=50000", 60))
    network.heal_partitions()
    path = f"/v1/operations/{write['id']}"
    receipt = wait_until(
        lambda: (body := hubs[0].get_json(path))["status"] == "confirmed" and body, "the offline write"
    )

    violations = []
    if replacement.name not in hubs[0].get_members(view="confirmed"):
        violations.append(f"the removal of key {lost_tablet.public_key[:8]} removed key {replacement.public_key[:8]}")
    if receipt["outcome"] != "applied":
        violations.append(f"the replacement's saved write is {receipt['outcome']}: {receipt['reason']}")
    return violations


run_mesh_scenario(check_replacement)
