"""A catalogue import on an offline admin's node resets fields that its file lacks, such as `protected` or `escrow_owner` (C11, L14)."""

from fault_tests.harness.files_support import (
    add_device,
    convert_to_table,
    run_scenario,
    start_hub,
    start_offline,
    wait_until_merged,
    write_csv,
)

DEFAULT_INPUT = {
    "kind": "items",
    "initial_record": {"item": "insulin", "name": "Insulin"},
    "hub_record": {"item": "insulin", "protected": "yes"},
    "offline_record": {"item": "insulin", "name": "Insulin 100 IU"},
    "field": "protected",
    "expected": True,
}


def run_test(root, test_input, is_control):
    kind, field = test_input["kind"], test_input["field"]

    def import_record(node, record_name):
        node.run_command("import", kind, write_csv(root / "list.csv", convert_to_table([test_input[record_name]])))

    hub = start_hub(root)
    device = add_device(root, hub, "laptop", ["writer", "admin"]).start_process()
    import_record(hub, "hub_record" if is_control else "initial_record")
    wait_until_merged(hub, device)
    device.stop_process()
    import_record(hub, "hub_record")
    hub.write_operation({"type": "kv.put", "key": "setup", "value": True}, wait="confirmed")
    hub.stop_process()

    start_offline(device)
    import_record(device, "offline_record")
    hub.start_process()
    wait_until_merged(hub, device)
    [entry] = hub.list_items(f"/v1/{kind}")
    if entry[field] != test_input["expected"] and not hub.list_items("/v1/conflicts"):
        return [
            f"{field} is {entry[field]!r} with no conflict, although the later file has no such column; expected {test_input['expected']!r}"
        ]
    return []


run_scenario(run_test, DEFAULT_INPUT)
