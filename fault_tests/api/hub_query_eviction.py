"""L28: a pruned device that is linked to a working hub must get its stock card, or a retryable 429 or 503.

Trigger: 5 devices request 12 cards each at the same time, so the hub has more than 32 queries.
With `--control` each requests 4.
"""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def run_test(root):
    hub = start_hub(root)
    for _ in range(19):
        hub.write_operations(
            [
                {
                    "type": "stock.receive",
                    "site": f"camp-{index % 100}",
                    "item": "rice",
                    "quantity": 1,
                    "note": os.urandom(12).hex(),
                }
                for index in range(10_000)
            ],
            wait="confirmed",
        )
    wait_until(lambda: hub.get_status()["snapshot_length"], "a snapshot")
    time.sleep(3)
    tablets = [add_device(root, hub, f"tablet-{index}") for index in range(5)]
    wait_for_convergence([hub, *tablets])
    if any(tablet.send_request("GET", "/v1/history?from=5")[0] != 410 for tablet in tablets):
        raise RuntimeError("a tablet has not fast-forwarded")

    requesters = tablets * (4 if IS_CONTROL else 12)
    with ThreadPoolExecutor(len(requesters)) as pool:
        responses = list(
            pool.map(lambda tablet: tablet.send_request("GET", "/v1/stock-card?site=camp-1&item=rice"), requesters)
        )
    print(collections.Counter(status for status, _ in responses))
    errors = collections.Counter(
        (status, body["error"]["message"]) for status, body in responses if status not in (200, 429, 503)
    )
    return [f"{count} responses {status}: {message}" for (status, message), count in errors.items()]


run_scenario(run_test)
