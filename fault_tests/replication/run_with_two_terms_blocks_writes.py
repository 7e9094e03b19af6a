"""G1, G26: a stolen writer key cannot keep another member's saved writes from being confirmed.

The key signs one entry twice: once with no term, and once with a term that the chain lacks. An offline tablet imports
the first and writes; the hub imports the second. The admin removes the key, and runs each waiver that a status suggests.
With --control, both nodes import the first signature.
"""

import re
import signal
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.signing import encode_varint, sign_first_run
from fault_tests.harness.waiting import poll_until


def check_dependent_write(cluster):
    hub, tablet, stolen = cluster.create_node("hub-0"), cluster.create_node("tablet"), cluster.create_node("stolen")
    cluster.start_database(hub, {tablet: ("writer",), stolen: ("writer",)})
    stolen.stop_process(signal.SIGKILL)
    checkpoint_count = tablet.get_status()["checkpoint_count"]
    empty_entry = encode_varint(int(time.time()) * 2000) + encode_varint(checkpoint_count) + bytes([0, 5])
    entry_id, valid_bundle = sign_first_run(stolen, bytes(16), empty_entry)
    _, foreign_bundle = sign_first_run(stolen, bytes(16), empty_entry, term=b"\7" * 8)

    cluster.network.partition_nodes([tablet], cluster.nodes)
    tablet.import_bundle(valid_bundle)
    poll_until(lambda: tablet.find_receipt(entry_id).get("status"), 5)
    write = tablet.send_value("honest")[1]
    hub.send_request("POST", "/v1/bundle", valid_bundle if IS_CONTROL else foreign_bundle)
    cluster.network.heal_partitions()
    tablet.wait_until_ready()
    hub.run_command("member", "remove", stolen.name)

    def is_write_confirmed():
        for node in [hub, tablet]:
            for command in re.findall(r"`kumo (log waive [^`]+)`", " ".join(node.get_status()["problems"])):
                hub.run_command(*command.split(), check=False)
        return hub.find_receipt(write["id"]).get("status") == "confirmed"

    if poll_until(is_write_confirmed, 60, 1):
        return []
    print(hub.describe_status(), tablet.describe_status(), sep="\n")
    result = hub.run_command("log", "waive", entry_id.split(":")[0], check=False)
    print("kumo log waive:", result.returncode, result.stderr.strip())
    return [f"the connected tablet's write {write['id']} is not confirmed after 60 s"]


run_mesh_scenario(check_dependent_write)
