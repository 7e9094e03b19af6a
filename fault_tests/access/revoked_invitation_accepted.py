"""N10, G18: an invitation is void once any key has had its name.

An admin's laptop issues an `admin` invitation and goes offline. A hub revokes the token as docs/networking.md says: it
adds a member with that name and removes it. The token's holder then runs `kumo join` on the laptop's LAN, and the uplink
returns 1 s later. With --control, the uplink returns before the join.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.mesh import MeshNode, run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL


def check_revocation(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    laptop = cluster.create_node("laptop")
    roles = {hub: ("confirmer", "writer") for hub in hubs[1:]}
    cluster.start_database(hubs[0], {**roles, laptop: ("admin", "writer")})
    token = laptop.run_command("invite", "--name", "guest", "--role", "admin").stdout.strip()

    laptop.stop_process(signal.SIGKILL)
    cluster.network.partition_nodes([laptop], hubs)
    placeholder, guest = MeshNode(cluster, "placeholder", name="guest"), MeshNode(cluster, "guest")
    placeholder.initialize(hubs[0])
    hubs[0].set_roles(placeholder, "reader")
    print(hubs[0].run_command("member", "remove", "guest").stdout.strip())
    laptop.start_process()

    if IS_CONTROL:
        cluster.network.heal_partitions()
        cluster.wait_until_synchronized(hubs[0], [laptop])
    arguments = [
        "join",
        token,
        "--no-discovery",
        "--listen",
        f"127.0.0.1:{guest.peer_port}",
        "--api",
        f"127.0.0.1:{guest.api_port}",
    ]
    with ThreadPoolExecutor() as executor:
        join = executor.submit(guest.run_command, *arguments, check=False)
        time.sleep(1)
        cluster.network.heal_partitions()
        result = join.result()
    print(f"kumo join exited with {result.returncode}: {(result.stdout + result.stderr).strip().splitlines()[0]}")
    cluster.wait_until_synchronized(laptop, hubs)
    member = hubs[0].get_members(view="confirmed").get("guest")
    return [f"the revoked token enrolled a member with roles {member['roles']}"] if member else []


run_mesh_scenario(check_revocation)
