"""If a site announced the missing entries and its upload was interrupted, a waiver is refused.

A tablet saves 600 entries, and a second tablet writes after them. Disk damage removes the 600 from the second tablet. The first
announces them on a slow link, and is cut off once /v1/fleet has listed them for 2 s. The second then uploads its write.
The link between hub-0, which gets the announcement, and hub-2 is down; with --control it is up.
"""

import os
import signal
import time

from cluster_support import IS_CONTROL, run_scenario, wait_until

ENTRY_COUNT, CONTACT_SECONDS = 600, 2


def get_unconfirmed_count(hub, member):
    return next(
        item["unconfirmed_count"] or 0
        for item in hub.get_json("/v1/fleet")["items"]
        if item["name"] == member.name
    )


def check_waiver(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    first, second = tablets = [cluster.create_node(name, "truck") for name in ["first", "second"]]
    roles = {hub: ("admin", "confirmer", "writer") for hub in hubs[1:]}
    cluster.start_database(hubs[0], {**roles, first: ("writer",), second: ("writer",)})
    network = cluster.network
    network.partition_nodes(tablets, hubs)
    time.sleep(4)
    operations = [
        {"type": "kv.put", "key": str(index), "value": os.urandom(1500).hex()}
        for index in range(ENTRY_COUNT)
    ]
    first_id = first.write_operations(operations)[1]["items"][-1]["id"]
    wait_until(
        lambda: second.send_request("GET", f"/v1/operations/{first_id}")[0] == 200,
        "the entries on the second tablet",
    )
    second_id = second.put_value("dependent")["id"]
    for tablet in tablets:
        tablet.stop_process(signal.SIGTERM)
    key = bytes.fromhex(first.public_key)
    for path in (second.directory / "data/wal").iterdir():
        path.write_bytes(path.read_bytes().replace(key, bytes([key[0] ^ 1]) + key[1:]))

    network.heal_partitions()
    network.partition_nodes([first], [second, *hubs[1:]])
    if not IS_CONTROL:
        network.partition_nodes([hubs[0]], [hubs[2]])
    network.rates.update({(first, hub): 8000 for hub in hubs})
    first.start_process()
    wait_until(
        lambda: any(get_unconfirmed_count(hub, first) >= ENTRY_COUNT for hub in hubs),
        "the announcement",
    )
    time.sleep(CONTACT_SECONDS)
    print("unconfirmed_count before the cut:", [get_unconfirmed_count(hub, first) for hub in hubs])
    first.stop_process()
    network.partition_nodes([first], hubs)
    second.start_process()
    time.sleep(20)
    print("unconfirmed_count 20 s later:", [get_unconfirmed_count(hub, first) for hub in hubs])
    violations = [
        f"{hub} advises a waiver"
        for hub in hubs
        if "kumo log waive" in str(hub.get_status()["problems"])
    ]
    violations += [
        f"{hub} accepts the waiver"
        for hub in hubs
        if hub.send_request("POST", "/v1/waivers", {"logs": [first_id.split(":")[0]]})[0] == 200
    ]
    network.rates.clear()
    network.heal_partitions()
    first.start_process()
    get_receipts = lambda: [
        hubs[0].get_json(f"/v1/operations/{entry_id}") for entry_id in (first_id, second_id)
    ]
    wait_until(
        lambda: all(receipt["status"] == "confirmed" for receipt in get_receipts()),
        "both confirmations",
    )
    print(
        "positions of the dependency and of the dependent write:",
        [receipt["position"] for receipt in get_receipts()],
    )
    return violations


run_scenario(check_waiver)
