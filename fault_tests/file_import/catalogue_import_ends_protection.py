"""A catalogue import on an offline admin's node resets fields that its file lacks, such as `protected` or `escrow_owner` (C11, L14)."""

from fault_tests.harness.deployment import enrol_device, start_hub, start_without_hub, wait_until_merged
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import convert_to_table, write_csv

DEFAULT_INPUT = {
    "kind": "items",
    "initial_record": {"item": "insulin", "name": "Insulin"},
    "hub_record": {"item": "insulin", "protected": "yes"},
    "offline_record": {"item": "insulin", "name": "Insulin 100 IU"},
    "field": "protected",
    "expected": True,
}


def run_test(root, test_input):
    kind, field = test_input["kind"], test_input["field"]

    def import_record(node, record_name):
        node.run_command("import", kind, write_csv(root / "list.csv", convert_to_table([test_input[record_name]])))

    hub = start_hub(root)
    device = enrol_device(root, hub, "laptop", ["writer", "admin"]).start_process()
    import_record(hub, "hub_record" if IS_CONTROL else "initial_record")
    wait_until_merged(hub, device)
    device.stop_process()
    import_record(hub, "hub_record")
    hub.write_operation({"type": "kv.put", "key": "setup", "value": True}, wait="confirmed")
    hub.stop_process()

    start_without_hub(device)
    import_record(device, "offline_record")
    hub.start_process()
    wait_until_merged(hub, device)
    [entry] = hub.list_items(f"/v1/{kind}")
    if entry[field] != test_input["expected"] and not hub.list_items("/v1/conflicts"):
        return [
            f"{field} is {entry[field]!r} with no conflict, although the later file has no such column; expected {test_input['expected']!r}"
        ]
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))
