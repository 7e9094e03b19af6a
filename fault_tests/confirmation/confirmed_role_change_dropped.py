"""H15: a membership change that returns 200 `applied` must be in effect at its position.

One admin node sends two requests in sequence, with no fault. The first grants `admin` to a tablet and returns 202
`pending`. The second revokes it, and returns 200 at a later position. The hubs have a round trip of 100 ms, and the admin
uploads a backlog that precedes the first change. With --control, the second request waits until the first is confirmed.
"""

import os

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL


def check_roles(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    laptop, tablet = cluster.create_node("laptop"), cluster.create_node("tablet")
    roles = {hub: ("confirmer", "writer") for hub in hubs[1:]}
    cluster.start_database(hubs[0], {**roles, laptop: ("admin", "writer"), tablet: ("writer",)})
    cluster.network.set_delay(hubs, hubs, 0.05)
    cluster.network.set_delay([laptop], cluster.nodes, 0.3)
    cluster.network.rates.update({(laptop, node): 64_000 for node in cluster.nodes})
    laptop.send_operations(
        {"type": "kv.put", "key": f"form-{index}", "value": os.urandom(500).hex()} for index in range(2000)
    )

    status_code, grant = laptop.send_request("POST", "/v1/members", tablet.build_member("admin", "writer"))
    print("grant:", status_code, grant)
    if status_code != 202:
        raise RuntimeError(f"the grant returned {status_code}; expected 202")
    if IS_CONTROL:
        laptop.get_body(f"/v1/operations/{grant['id']}?wait=confirmed&timeout_ms=90000", 100)
    status_code, revocation = laptop.send_request(
        "POST", "/v1/members?timeout_ms=90000", tablet.build_member("writer"), timeout=120
    )
    print("revocation:", status_code, revocation)
    if status_code != 200:
        return []  # A refused change promises nothing.
    cluster.wait_until_synchronized(laptop, hubs)
    actual_roles = hubs[0].get_members(view="confirmed")["tablet"]["roles"]
    return [] if actual_roles == ["writer"] else [f"roles are {actual_roles} after a 200 for roles ['writer']"]


run_mesh_scenario(check_roles)
