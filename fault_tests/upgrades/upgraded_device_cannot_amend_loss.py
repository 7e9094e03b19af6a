"""L19: a device with a link to a hub amends an entry that it has pruned.

Release 0.3.0 created the database, which now has rules 6. A receipt of 50 is mistyped as 40. A tablet that has skipped it
amends it. With --control, this release created the database.
"""

from fault_tests.harness.aging import start_device_from_snapshot
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import deliver_rice
from fault_tests.harness.upgrades import start_old_database, upgrade_database


def check_amendment(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("tablet", "north")
    if IS_CONTROL:
        cluster.start_database(hub, {})
    else:
        start_old_database(cluster, hub)
        upgrade_database(hub)
    _, receipt_id = deliver_rice(hub, "first", 50, 40)
    start_device_from_snapshot(cluster, hub, tablet)

    arguments = ["amend", receipt_id, "--quantity", "50", "--wait"]
    result = tablet.run_command(*arguments, check=False)
    if result.returncode == 0:
        return []
    hub.run_command(*arguments)
    return [f"the amendment succeeds on the hub, and fails on a tablet with a quorum: {result.stderr.strip()}"]


run_mesh_scenario(check_amendment)
