"""H13, H14: after a `confirmed` event, a resumed stream must not report other entries or outcomes at those positions.

Trigger: the client resumes on a node whose confirmed length is below its own. With `--control` that node has caught up.
"""

import time

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.events import EventStream
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

ISSUE = {"type": "stock.issue", "site": "depot", "item": "insulin", "quantity": 1}


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    hub.write_operation({**ISSUE, "type": "stock.receive"})
    wait_for_convergence([hub, tablet])
    first_stream = EventStream(hub)
    if not IS_CONTROL:
        tablet.set_connected(False)
    hub.write_operation(ISSUE, wait="confirmed")
    wait_until(lambda: first_stream.events and first_stream.events[-1][1]["type"] == "confirmed", "a confirmed event")
    first_stream.close()
    if IS_CONTROL:
        wait_for_convergence([hub, tablet])
        tablet.set_connected(False)

    try:
        second_stream = EventStream(tablet, first_stream.events[-1][0])
    except ConnectionError as error:
        print(f"the node refused the cursor: {error}")
        return []
    tablet.write_operation(ISSUE, precheck="false")
    time.sleep(1)
    tablet.set_connected(True)
    wait_for_convergence([hub, tablet])
    time.sleep(1)
    second_stream.close()

    violations, confirmed_length, ids = [], 0, {}
    for event_id, event in first_stream.events + second_stream.events:
        items = [(item["position"], item["id"], item["outcome"]) for item in event.get("items", [])]
        print(event_id, {**event, "items": items} if items else event)
        if event["type"] == "confirmed":
            confirmed_length = event["end"]
        elif event["type"] == "reorder" and event["position"] < confirmed_length:
            violations.append(f"reorder from position {event['position']} after {confirmed_length} were confirmed")
        for position, entry_id, outcome in items:
            if position < confirmed_length and ids.get(position, entry_id) != entry_id:
                violations.append(
                    f"position {position} was confirmed as {ids[position]}, then sent as {entry_id} ({outcome})"
                )
            elif position >= confirmed_length:
                ids[position] = entry_id
    return violations


run_scenario(run_test)
