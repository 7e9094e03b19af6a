"""O11, BR1: an altered bundle is refused or harmless, and the writer's saved writes are still confirmed.

A tablet without a link writes, imports checkpoints of a later term, and writes again. Its bundle has two signed runs.
The first signature is cut out of the file, which needs no key. The hub imports that file, and the tablet then gets a link.
With --control, the batch is unchanged.
"""

import struct

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.signing import encode_bundle
from fault_tests.harness.waiting import poll_until, wait_until

RUN_COUNT_OFFSET = 2 + 32 + 16 + 16 + 1 + 32  # docs/formats/packs.md, Containers
RUN_BYTES = 1 + 32 + 64 + 8


def read_last_batch(bundle):
    offset = 41
    while length := struct.unpack_from("<I", bundle, offset)[0]:
        message, offset = bundle[offset + 12 : offset + 12 + length], offset + 12 + length
    return message[4:]


def check_backlog(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("tablet")
    cluster.start_database(hub, {tablet: ("writer",)})
    cluster.network.partition_nodes([tablet], [hub])
    tablet.send_value("first")
    hub.stop_process()
    hub.start_process()
    position = hub.send_value("next-term", wait="confirmed", timeout_ms=20000)[1]["position"]
    tablet.import_bundle(hub.send_request("GET", "/v1/bundle")[1])
    wait_until(lambda: tablet.get_status()["confirmed_length"] > position, "the imported checkpoints")
    write = tablet.send_value("second")[1]

    batch = read_last_batch(tablet.send_request("GET", "/v1/bundle?encrypt=false")[1])
    if batch[:2] != b"\1\1" or batch[RUN_COUNT_OFFSET] != 2:
        raise RuntimeError("expected a batch with one group of two runs")
    if not IS_CONTROL:
        batch = batch[:RUN_COUNT_OFFSET] + b"\1\2" + batch[RUN_COUNT_OFFSET + 1 + RUN_BYTES + 1 :]
    print("import:", hub.send_request("POST", "/v1/bundle", encode_bundle(bytes.fromhex(hub.database_id), batch)))
    cluster.network.heal_partitions()
    tablet.wait_until_ready()

    is_confirmed = lambda: hub.find_receipt(write["id"]).get("status") == "confirmed"
    if poll_until(is_confirmed, 30):
        return []
    hub.stop_process()
    hub.start_process()
    if poll_until(is_confirmed, 30):
        return ["the write was confirmed only after a restart of the hub"]
    print(hub.describe_status(), tablet.describe_status(), sep="\n")
    return [f"the connected tablet's write {write['id']} is not confirmed after 60 s and a restart of the hub"]


run_mesh_scenario(check_backlog)
