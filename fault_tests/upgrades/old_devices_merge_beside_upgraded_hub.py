"""O5, BR4: tablets of 0.2.0 work as if they were offline while their hub is upgraded, so they show each other's writes.

With --control, the hub stops instead.
"""

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.waiting import poll_until


def check_merge(cluster):
    hub = cluster.create_node("hub-0")
    tablets = [cluster.create_node(f"tablet-{index}", site) for index, site in enumerate(["north"] * 3 + ["south"])]
    for node in cluster.nodes:
        node.binary = OLD_BINARIES["0.2.0"]
    cluster.start_database(hub, {tablet: ("writer",) for tablet in tablets})
    hub.stop_process()
    if not IS_CONTROL:
        hub.binary = BINARY
        hub.start_process()
    for tablet in tablets:
        tablet.stop_process()
    for tablet in tablets:
        tablet.start_process()
    for tablet in tablets:
        poll_until(lambda: tablet.put_value(tablet.name)["id"], 30)

    def list_missing_values():
        return [
            f"{reader} lacks the write of {writer}"
            for reader in tablets
            for writer in tablets
            if reader.send_request("GET", f"/v1/kv/{writer.name}")[0] != 200
        ]

    poll_until(lambda: not list_missing_values(), 180, 1)
    return list_missing_values()


run_mesh_scenario(check_merge)
