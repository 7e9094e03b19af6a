"""H17: a pending promotion is not completed after another request has changed that member.

A new hub on a slow link is requested as `admin,confirmer`, which returns 202. The operator then sets its roles to
`reader`, which returns 200. With --control, the second request sets `writer` instead.
"""

import os

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_roles(cluster):
    hub, candidate = cluster.create_node("hub-0"), cluster.create_node("hub-1")
    cluster.start_database(hub, {})
    hub.send_operations(
        ({"type": "kv.put", "key": f"key-{index}", "value": os.urandom(500).hex()} for index in range(4000)),
        wait="confirmed",
    )
    cluster.network.rates[hub, candidate] = 64_000
    candidate.initialize(hub)
    candidate.start_process()

    status_code, body = hub.send_request("POST", "/v1/members", candidate.build_member("admin", "confirmer"))
    if status_code != 202:
        raise RuntimeError(f"the promotion returned {status_code} {body}; expected 202")
    expected_roles = ["writer" if IS_CONTROL else "reader"]
    status_code, body = hub.send_request("POST", "/v1/members", candidate.build_member(*expected_roles))
    print(f"request for roles {expected_roles}:", status_code, body)
    if status_code != 200:
        return []  # A refused change promises nothing.
    cluster.network.rates.clear()
    candidate.wait_until_ready()
    get_roles = lambda: hub.get_members(view="confirmed")[candidate.name]["roles"]
    has_changed = poll_until(lambda: get_roles() != expected_roles, 30)
    return [f"roles are {get_roles()}, although the last request set {expected_roles}"] if has_changed else []


run_mesh_scenario(check_roles)
