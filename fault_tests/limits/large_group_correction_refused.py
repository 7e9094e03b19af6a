"""The correction of a group of receipts of one long waybill is always a 413, although its preview succeeds (H10)."""

from fault_tests.harness.stress_support import run_check, start_cluster, wait_until

HUB, DEVICE = "hub-00", "device-0000"


def check_correction(is_control):
    line_count = 500 if is_control else 1000
    lines = [
        {
            "item": f"Amoxicillin 250 mg dispersible tablets, blister of 10, item {index:04}",
            "lot": f"LOT-2027-{index:05}",
            "quantity": 10,
        }
        for index in range(line_count)
    ]
    route = {"shipment": "waybill-1", "from": "depot", "to": "camp"}
    with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
        cluster.write_operations(HUB, [{"type": "stock.receive", "site": "depot", **line} for line in lines])
        dispatch = cluster.write_operation(HUB, {"type": "shipment.dispatch", **route, "lines": lines})
        wait_until(lambda: cluster.is_confirmed(DEVICE, dispatch["id"]), "the dispatch on the device")
        cluster.run_command("partition", DEVICE)
        receipts = cluster.write_operations(
            DEVICE,
            [
                {"type": "shipment.receive", **route, "site": "camp", "lines": [{**line, "expected": 10}]}
                for line in lines
            ],
        )
        cluster.write_operation(
            HUB, {"type": "member.set_sites", "member": DEVICE, "sites": ["other-camp"]}, "?wait=confirmed"
        )
        cluster.run_command("heal")
        wait_until(lambda: cluster.is_confirmed(HUB, receipts["items"][-1]["id"]), "the merge")
        group = wait_until(lambda: cluster.get_json(HUB, "/v1/conflict-groups")["items"], "a conflict group", 5)[0]
        print(f"the group has {group['conflict_count']} conflicts, and its preview has {len(group['changes'])} changes")
        status_code, response = cluster.send_request(
            HUB, "POST", f"/v1/conflict-groups/{group['id']}/correct?wait=confirmed"
        )
        if status_code != 200:
            return [f"the correction answered {status_code}: {response}"]
        quantity = sum(row["quantity"] for row in cluster.get_json(HUB, "/v1/stock?site=camp&limit=10000")["items"])
        return (
            []
            if quantity == 10 * line_count
            else [f"the camp has {quantity} after the correction; expected {10 * line_count}"]
        )


if __name__ == "__main__":
    run_check(check_correction, __doc__)
