"""E8: a removed tablet that reaches the hubs uploads its writes and erases its data.

While the tablet is off, two of its three hubs restart at other addresses, and the admin removes it. It is then switched on,
and can connect to all three. With --bundle, the hubs keep their addresses, but two were added after the join, and the tablet has
learned of them from a bundle. With --control, the tablet is online once between that change and its removal.
"""

import signal
import sys
import time

from fault_tests.harness.android import Tablet, run_app_scenario
from fault_tests.harness.node import allocate_port
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until

USES_BUNDLE = "--bundle" in sys.argv


def move_hub(hub):
    hub.stop_process(signal.SIGTERM)
    settings_path, old_port, hub.peer_port = hub.directory / "kumo.toml", hub.peer_port, allocate_port()
    settings_path.write_text(settings_path.read_text().replace(f":{old_port}", f":{hub.peer_port}"))
    hub.start_process()
    hub.wait_until_ready()


def check_erasure(cluster):
    hubs, tablet = cluster.start_hubs(1 if USES_BUNDLE else 3), Tablet(cluster, "tablet")
    founder = hubs[0]
    tablet.join_database(founder)
    if USES_BUNDLE:
        for name in ["hub-1", "hub-2"]:
            founder.set_roles(cluster.start_member(founder, name), "writer", "confirmer")
        tablet.start_process(is_online=False)
        tablet.import_bundle(founder.send_request("GET", "/v1/bundle")[1])
    for hub in hubs[1:]:
        move_hub(hub)
    if IS_CONTROL:
        tablet.start_process()
        time.sleep(5)
        tablet.stop_process(signal.SIGTERM)
    tablet.start_process(is_online=False)
    entry_id = tablet.write_operation(build_stock("receive", "camp", "rice", 5))["id"]

    founder.run_command("member", "remove", tablet.name)
    tablet.start_process(wait=False)
    wait_until(lambda: founder.is_confirmed(entry_id), "the upload of the tablet's write")
    if tablet.wait_for_erasure(60):
        return []
    return [
        f"the tablet is not erased 60 s after the hubs confirmed its only write. Its problems: {tablet.get_status()['problems']}"
    ]


run_app_scenario(check_erasure)
