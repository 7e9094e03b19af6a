"""A `first_expiring` issue that needs more than 1,000 lots charges the rest to the last of them, although other lots have it (L13)."""

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

HUB = "hub-00"
LOT_COUNT = 1500


def check_issue(root):
    quantity, violations = 1000 if IS_CONTROL else 1200, []
    with Cluster(root, 1, 1, 1) as cluster:
        row = {"site": "depot", "item": "solar-lamp"}
        cluster[HUB].write_operations(
            [{"type": "stock.receive", **row, "lot": f"SN-{index:05}", "quantity": 1} for index in range(LOT_COUNT)],
            timeout=180,
        )
        issue = {"type": "stock.issue", **row, "quantity": quantity, "first_expiring": True, "completed": True}
        status_code, response = cluster[HUB].send_request("POST", "/v1/operations", issue)
        if status_code == 409 and response["error"]["code"] == "insufficient_stock":
            violations.append(f"an issue of {quantity} out of {LOT_COUNT} is refused: {response['error']}")
            status_code, _ = cluster[HUB].send_request("POST", "/v1/operations?precheck=false", issue)
        rows = cluster[HUB].get_body("/v1/stock?site=depot&limit=10000", timeout=30)["items"]
        balance, shortfall = (sum(row.get(field, 0) for row in rows) for field in ("quantity", "shortfall"))
        expected = LOT_COUNT - quantity * (status_code == 200)
        if (balance, shortfall) != (expected, 0):
            violations.append(f"the lots have {balance} and a shortfall of {shortfall}; expected {expected} and 0")
        return violations


if __name__ == "__main__":
    run_scenario(check_issue)
