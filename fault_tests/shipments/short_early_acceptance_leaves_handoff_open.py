"""A handoff.accept of 27 of 30 units must close the handoff and book a loss of 3, also if it precedes its offer.

A refusal of that acceptance, with nothing saved, passes too. With --control, the receiver has seen the offer.
"""

from fault_tests.harness.week_support import DEVICES, HUB, run_check

LINE = {"handoff": "A7", "from": "north", "to": "south", "item": "rice"}


def check_handoff(cluster, is_control):
    sender, receiver, _ = DEVICES
    cluster.write_confirmed(sender, {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 100})
    if not is_control:
        cluster.isolate_nodes(receiver)
    offer_id = cluster.write_operation(sender, {"type": "handoff.offer", **LINE, "quantity": 30})
    cluster.wait_until_confirmed(offer_id, (HUB, receiver) if is_control else (HUB,))
    status, receipt = cluster.send_request(
        receiver, "POST", "/v1/operations", {"type": "handoff.accept", **LINE, "quantity": 27}
    )
    if status in (400, 409) and not is_control:
        return []
    cluster.isolate_nodes()
    cluster.wait_until_confirmed(receipt["id"])

    violations = []
    for path, expected in (("/v1/handoffs", []), ("/v1/losses", [3])):
        if (quantities := [row["quantity"] for row in cluster.list_items(path)]) != expected:
            violations.append(f"quantities of GET {path}: expected {expected}, got {quantities}")
    status, body = cluster.send_request(HUB, "POST", "/v1/operations", {"type": "handoff.offer", **LINE, "quantity": 5})
    if status != 200:
        violations.append(f"next offer of {LINE['handoff']}: expected status 200, got {status} {body['error']['code']}")
    return violations


if __name__ == "__main__":
    run_check(check_handoff, __doc__)
