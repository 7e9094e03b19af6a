"""A leader with a nearly full disk keeps leading but fetches no entries, so a write that a healthy majority of hubs stores stays unconfirmed.

Exit code: 1 if the bug shows, 0 if not, 2 on a setup error. `--control` fills a follower's disk instead of the leader's.
The script runs itself in a private mount namespace, and needs `unshare` and `mount`.
"""

import random
import shutil
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import enter_namespaces, run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import wait_until

HUB_NAMES = ("hub-00", "hub-01", "hub-02")
FREE_BYTE_COUNT = 800 << 10
OBSERVATION_SECONDS = 60


def write_values(node, count, byte_count=8):
    operations = [
        {"type": "kv.put", "key": f"key{random.randrange(1000)}", "value": random.randbytes(byte_count).hex()}
        for _ in range(count)
    ]
    return node.send_operations(operations)


def run_test(cluster):
    nodes = {node.name: node for node in cluster.nodes}
    leader = wait_until(lambda: nodes["hub-00"].get_status()["leader"], "a leader")
    full_hub = next(name for name in HUB_NAMES if (name != leader) == IS_CONTROL)
    healthy_hubs, device = [nodes[name] for name in HUB_NAMES if name != full_hub], nodes["device-0000"]

    # One hub runs short of space, and refuses one large request.
    mount_point = cluster.directory / "nodes" / full_hub
    filler = mount_point / "filler"
    filler.write_bytes(bytes(shutil.disk_usage(mount_point).free - FREE_BYTE_COUNT))
    status, body = write_values(nodes[full_hub], 100, 20000)
    if status != 507:
        raise RuntimeError(f"the large write on {full_hub} got status {status}, expected 507: {str(body)[:300]}")

    # A healthy follower saves one write during a short partition, so it later announces that entry instead of pushing it.
    follower = next(hub for hub in healthy_hubs if hub.name != leader)
    cluster.run_command("partition", follower.name)
    wait_until(lambda: not follower.get_status()["peers"], f"{follower.name} has no peer")
    entry_id = write_values(follower, 1)[1]["items"][0]["id"]
    cluster.run_command("heal")
    wait_until(
        lambda: all(hub.send_request("GET", f"/v1/operations/{entry_id}")[0] == 200 for hub in healthy_hubs),
        "both healthy hubs have the write",
    )

    start, write_count, first_length = time.monotonic(), 0, healthy_hubs[0].get_status()["confirmed_length"]
    while time.monotonic() < start + OBSERVATION_SECONDS and not healthy_hubs[0].is_confirmed(entry_id):
        write_count += write_values((*healthy_hubs, device)[write_count % 3], 1)[0] == 200
        time.sleep(1)
    has_bug = not healthy_hubs[0].is_confirmed(entry_id)
    print(
        f"leader {leader}, full disk on {full_hub}. After {time.monotonic() - start:.0f} s and {write_count} further writes, the write is "
        f"{'NOT ' * has_bug}confirmed; the confirmed length was {first_length}"
    )
    for name in HUB_NAMES:
        status = nodes[name].get_status()
        print(
            " ",
            name,
            {
                field: status[field]
                for field in ("confirmed_length", "length", "quorum", "leader", "confirmation_wait", "problems")
            },
        )
    filler.unlink()
    start = time.monotonic()
    wait_until(lambda: healthy_hubs[0].is_confirmed(entry_id), "confirmation after space was freed")
    print(f"confirmed {time.monotonic() - start:.1f} s after space was freed")
    return ["the write is not confirmed"] * has_bug


def start_cluster(root):
    for name in HUB_NAMES:
        (root / "cluster/nodes").mkdir(parents=True, exist_ok=True)
        Volume(root / "cluster/nodes" / name, 64).path.chmod(0o700)
    with Cluster(root, 3, 1, 1) as cluster:
        return run_test(cluster)


enter_namespaces("-Urm")
run_scenario(start_cluster)
