"""G13, BR1, H15: a connected majority confirms, also after a large membership change.

Three hubs have links of 2 Mbit/s with a round trip of 200 ms, and there is no fault. One request adds 12,000 members.
With --control, the same members are added in requests of 500.
"""

import random

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL

MEMBER_COUNT, LINK_BYTES_PER_SECOND, CONFIRMATION_TIMEOUT = 12_000, 250_000, 150
FIELD_PRIME = 2**255 - 19
CURVE_CONSTANT = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME


def generate_public_key():
    """Returns the encoding of a random Ed25519 point."""
    while True:
        y = random.randrange(FIELD_PRIME)
        x_squared = (y * y - 1) * pow(CURVE_CONSTANT * y * y + 1, -1, FIELD_PRIME)
        if pow(x_squared, (FIELD_PRIME - 1) // 2, FIELD_PRIME) == 1:
            return y.to_bytes(32, "little").hex()


def check_confirmation(cluster):
    members = [
        {"name": f"camp-{index // 8:04}-tablet-{index:05}", "public_key": generate_public_key(), "roles": ["writer"]}
        for index in range(MEMBER_COUNT)
    ]
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    cluster.start_database(hubs[0], {hub: ("confirmer", "writer") for hub in hubs[1:]})
    cluster.network.set_delay(hubs, hubs, 0.1)
    cluster.network.rates.update({(source, target): LINK_BYTES_PER_SECOND for source in hubs for target in hubs})
    if hubs[0].send_value("before", wait="confirmed", timeout_ms=20000)[1]["status"] != "confirmed":
        raise RuntimeError("no write is confirmed before the import")

    request_size = 500 if IS_CONTROL else MEMBER_COUNT
    for start in range(0, MEMBER_COUNT, request_size):
        status_code, _ = hubs[0].send_request("POST", "/v1/members", members[start : start + request_size])
    print("status of the last membership request:", status_code)
    if (
        hubs[0].send_value(
            "after", wait="confirmed" if CONFIRMATION_TIMEOUT * 1000 else None, timeout_ms=CONFIRMATION_TIMEOUT * 1000
        )[1]["status"]
        == "confirmed"
    ):
        return []
    return [f"nothing is confirmed within {CONFIRMATION_TIMEOUT} s on {hub.describe_status()}" for hub in hubs]


run_mesh_scenario(check_confirmation)
