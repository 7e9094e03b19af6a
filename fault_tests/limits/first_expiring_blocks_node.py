"""A request of 10,000 `first_expiring` issues of an item with 10,000 lots is refused within a minute (G38).

The node answers nothing meanwhile. A request of 100 such issues, which is the control, is saved.
"""

import json

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

HUB = "hub-00"
LOT_COUNT = 10_000
TIMEOUT_SECONDS = 60


def check_issues(root):
    row = {"site": "depot", "item": "solar-lamp", "quantity": 1}
    issue_count, expected = (100, (200, LOT_COUNT - 100)) if IS_CONTROL else (LOT_COUNT, (413, LOT_COUNT))
    with Cluster(root, 1, 1, 1) as cluster:
        cluster[HUB].write_operations(
            [{"type": "stock.receive", **row, "lot": f"SN-{index:05}"} for index in range(LOT_COUNT)], timeout=180
        )
        body = "\n".join([json.dumps({"type": "stock.issue", **row, "first_expiring": True})] * issue_count).encode()
        headers = {"Content-Type": "application/x-ndjson"}
        try:
            status_code, response = cluster[HUB].send_request(
                "POST", "/v1/operations", body, headers=headers, timeout=TIMEOUT_SECONDS
            )
        except TimeoutError:
            return [f"the write has blocked the hub for {TIMEOUT_SECONDS} s"]
        print(str(response)[:300])
        rows = cluster[HUB].get_body("/v1/stock?site=depot&limit=10000", timeout=30)["items"]
        actual = (status_code, sum(row["quantity"] for row in rows))
        return [] if actual == expected else [f"the status and the stock are {actual}; expected {expected}"]


if __name__ == "__main__":
    run_scenario(check_issues)
