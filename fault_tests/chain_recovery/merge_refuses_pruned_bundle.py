"""O25: `recover choose-chain` merges the bundles of all nodes of the abandoned chain, starting with the oldest history.

The abandoned chain began with a takeover, and is longer than the chosen one. Its tablet has pruned, and has one offline
write. With --control, the tablet has not pruned.
"""

from fault_tests.harness.aging import extend_chain, prune_history
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import export_bundle, split_chain


def check_merge(cluster):
    hub, lost_hub = cluster.create_node("hub-0"), cluster.create_node("hub-1")
    tablet = cluster.create_node("tablet", "north")
    cluster.start_database(hub, dict.fromkeys([lost_hub, tablet], ("writer",)))
    split_chain(cluster, [hub], [lost_hub, tablet])
    extend_chain(lost_hub, 100)
    if not IS_CONTROL:
        prune_history(cluster, lost_hub, [tablet], lost_hub.get_status()["confirmed_length"])
    cluster.network.partition_nodes([tablet], [lost_hub])
    write = tablet.send_value("offline")[1]

    paths = [export_bundle(lost_hub), export_bundle(tablet)]
    for bundles in [paths, paths, paths[1:]]:
        result = hub.run_command("recover", "choose-chain", *bundles, "--yes", check=False)
        print("choose-chain:", result.returncode, result.stdout, result.stderr)
        if hub.find_receipt(write["id"]).get("status") == "confirmed":
            return []
    tablet.stop_process()
    result = tablet.run_command("recover", "follow", "--peer", f"127.0.0.1:{hub.peer_port}", "--yes", check=False)
    print("follow:", result.returncode, result.stdout, result.stderr)
    return [f"three merges have not confirmed the tablet's write {write['id']}"]


run_mesh_scenario(check_merge)
