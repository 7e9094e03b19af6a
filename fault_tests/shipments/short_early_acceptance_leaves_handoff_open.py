"""A handoff.accept of 27 of 30 units must close the handoff and book a loss of 3, also if it precedes its offer.

A refusal of that acceptance, with nothing saved, passes too. With --control, the receiver has seen the offer.
"""

from fault_tests.harness.cluster import DEVICES, HUB, run_camps_scenario
from fault_tests.harness.options import IS_CONTROL

LINE = {"handoff": "A7", "from": "north", "to": "south", "item": "rice"}


def check_handoff(cluster):
    sender, receiver, _ = DEVICES
    cluster.write_everywhere(sender, {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 100})
    if not IS_CONTROL:
        cluster.isolate_nodes(receiver)
    offer_id = cluster[sender].write_applied({"type": "handoff.offer", **LINE, "quantity": 30})["id"]
    cluster.wait_until_confirmed(offer_id, (HUB, receiver) if IS_CONTROL else (HUB,))
    status, receipt = cluster[receiver].send_request(
        "POST", "/v1/operations", {"type": "handoff.accept", **LINE, "quantity": 27}
    )
    if status in (400, 409) and not IS_CONTROL:
        return []
    cluster.isolate_nodes()
    cluster.wait_until_confirmed(receipt["id"])

    violations = []
    for path, expected in (("/v1/handoffs", []), ("/v1/losses", [3])):
        if (quantities := [row["quantity"] for row in cluster.hub.list_items(path)]) != expected:
            violations.append(f"quantities of GET {path}: expected {expected}, got {quantities}")
    status, body = cluster[HUB].send_request("POST", "/v1/operations", {"type": "handoff.offer", **LINE, "quantity": 5})
    if status != 200:
        violations.append(f"next offer of {LINE['handoff']}: expected status 200, got {status} {body['error']['code']}")
    return violations


if __name__ == "__main__":
    run_camps_scenario(check_handoff)
