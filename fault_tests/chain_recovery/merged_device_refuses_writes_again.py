"""O26, G10: after `recover follow --merge-later`, a node refuses writes only until its former chain is merged.

A tablet follows the chosen chain, and its `unmerged-*.kumo` file is merged and deleted. The tablet is started after two
generations of logs, and fast-forwards. With --control, no generation passes.
"""

import time

from fault_tests.harness.aging import retire_logs, shorten_generations, write_filler_entries
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import take_over


def check_writes(cluster):
    hub, other = cluster.create_node("hub-0"), cluster.create_node("other", "south")
    lost_hub, tablet = cluster.create_node("hub-1"), cluster.create_node("tablet", "north")
    cluster.start_database(hub, dict.fromkeys([other, lost_hub, tablet], ("writer",)))
    if not IS_CONTROL:
        shorten_generations(hub)
    cluster.wait_until_synchronized(hub, cluster.nodes)
    cluster.network.partition_nodes([hub, other], [lost_hub, tablet])
    code = take_over(lost_hub)
    tablet.run_command("recover", "accept", code, "--yes")
    restart_node(tablet)
    lost_write = lost_hub.send_value("abandoned", wait="confirmed", timeout_ms=20000)[1]
    cluster.wait_until_synchronized(lost_hub, [tablet])
    hub.send_value("chosen", wait="confirmed", timeout_ms=20000)
    for node in [lost_hub, tablet]:
        node.stop_process()
    cluster.network.heal_partitions()

    tablet.run_command("recover", "follow", "--peer", f"127.0.0.1:{hub.peer_port}", "--merge-later", "--yes")
    (bundle_path,) = tablet.directory.glob("unmerged-*.kumo")
    hub.run_command("recover", "accept", code, "--yes")
    restart_node(hub)
    hub.wait_until_ready()
    print(hub.run_command("recover", "choose-chain", str(bundle_path), "--yes").stdout)
    hub.wait_until_confirmed(lost_write["id"])
    bundle_path.unlink()

    retire_logs(cluster, other)
    write_filler_entries(hub, 300000)
    time.sleep(3)
    tablet.start_process()
    cluster.wait_until_synchronized(hub, [tablet])
    time.sleep(10)
    if "id" in (response := tablet.send_value("later")[1]):
        return []
    restart_node(tablet)
    tablet.wait_until_ready()
    print("after a restart:", tablet.describe_status())
    return [f"every write is merged, and the tablet refuses a write: {response}"]


run_mesh_scenario(check_writes)
