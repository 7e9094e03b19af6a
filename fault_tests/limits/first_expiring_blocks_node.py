"""A request of 10,000 `first_expiring` issues of an item with 10,000 lots is refused within a minute (G38).

The node answers nothing meanwhile. A request of 100 such issues, which is the control, is saved.
"""

import json

from fault_tests.harness.stress_support import run_check, start_cluster

HUB = "hub-00"
LOT_COUNT = 10_000
TIMEOUT_SECONDS = 60


def check_issues(is_control):
    row = {"site": "depot", "item": "solar-lamp", "quantity": 1}
    issue_count, expected = (100, (200, LOT_COUNT - 100)) if is_control else (LOT_COUNT, (413, LOT_COUNT))
    with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
        cluster.write_operations(
            HUB, [{"type": "stock.receive", **row, "lot": f"SN-{index:05}"} for index in range(LOT_COUNT)]
        )
        body = "\n".join([json.dumps({"type": "stock.issue", **row, "first_expiring": True})] * issue_count).encode()
        headers = {"Content-Type": "application/x-ndjson"}
        try:
            status_code, response = cluster.send_request(HUB, "POST", "/v1/operations", body, headers, TIMEOUT_SECONDS)
        except TimeoutError:
            return [f"the write has blocked the hub for {TIMEOUT_SECONDS} s"]
        print(str(response)[:300])
        rows = cluster.get_json(HUB, "/v1/stock?site=depot&limit=10000")["items"]
        actual = (status_code, sum(row["quantity"] for row in rows))
        return [] if actual == expected else [f"the status and the stock are {actual}; expected {expected}"]


if __name__ == "__main__":
    run_check(check_issues, __doc__)
