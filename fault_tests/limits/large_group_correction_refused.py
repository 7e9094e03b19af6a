"""The correction of a group of receipts of one long waybill is always a 413, although its preview succeeds (H10)."""

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

HUB, DEVICE = "hub-00", "device-0000"


def check_correction(root):
    line_count = 500 if IS_CONTROL else 1000
    lines = [
        {
            "item": f"Amoxicillin 250 mg dispersible tablets, blister of 10, item {index:04}",
            "lot": f"LOT-2027-{index:05}",
            "quantity": 10,
        }
        for index in range(line_count)
    ]
    route = {"shipment": "waybill-1", "from": "depot", "to": "camp"}
    with Cluster(root, 1, 1, 1) as cluster:
        cluster[HUB].write_operations(
            [{"type": "stock.receive", "site": "depot", **line} for line in lines], timeout=180
        )
        dispatch = cluster[HUB].write_operation({"type": "shipment.dispatch", **route, "lines": lines})
        wait_until(lambda: cluster[DEVICE].is_confirmed(dispatch["id"]), "the dispatch on the device", 90, interval=0.2)
        cluster.run_command("partition", DEVICE)
        receipts = cluster[DEVICE].write_operations(
            [
                {"type": "shipment.receive", **route, "site": "camp", "lines": [{**line, "expected": 10}]}
                for line in lines
            ],
            timeout=180,
        )
        cluster[HUB].write_operation(
            {"type": "member.set_sites", "member": DEVICE, "sites": ["other-camp"]}, wait="confirmed"
        )
        cluster.run_command("heal")
        wait_until(lambda: cluster[HUB].is_confirmed(receipts[-1]["id"]), "the merge", 90, interval=0.2)
        group = wait_until(
            lambda: cluster[HUB].get_body("/v1/conflict-groups", timeout=30)["items"],
            "a conflict group",
            5,
            interval=0.2,
        )[0]
        print(f"the group has {group['conflict_count']} conflicts, and its preview has {len(group['changes'])} changes")
        status_code, response = cluster[HUB].send_request(
            "POST", f"/v1/conflict-groups/{group['id']}/correct?wait=confirmed"
        )
        if status_code != 200:
            return [f"the correction answered {status_code}: {response}"]
        quantity = sum(
            row["quantity"] for row in cluster[HUB].get_body("/v1/stock?site=camp&limit=10000", timeout=30)["items"]
        )
        return (
            []
            if quantity == 10 * line_count
            else [f"the camp has {quantity} after the correction; expected {10 * line_count}"]
        )


if __name__ == "__main__":
    run_scenario(check_correction)
