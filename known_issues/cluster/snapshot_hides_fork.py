"""A writer that forks its log is removed, also if the losing branch ends below the confirmed length.

Two copies of a tablet get the same random seed, as two clones of one process image have, through LD_PRELOAD (this needs `cc`).
One writes offline. The other's longer branch is confirmed, and 250,000 entries follow, so the first returns through a snapshot.
With --control, only 10,000 entries follow.
"""

import os
import shutil
import subprocess
import time

from cluster_support import (
    IS_CONTROL,
    create_backup,
    poll_until,
    restore_backup,
    run_scenario,
    wait_until,
)

SEED_LIBRARY_SOURCE = r"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
long getrandom(void *buffer, size_t length, unsigned flags) {
    if (length != 32) return syscall(SYS_getrandom, buffer, length, flags);
    memset(buffer, 7, length);
    return length;
}
"""


def check_fork(cluster):
    hub, tablet = map(cluster.create_node, ["hub", "tablet"])
    cluster.start_database(hub, {tablet: ("writer",)})
    library_path, losing_directory = cluster.root / "seed.so", cluster.root / "losing"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
        input=SEED_LIBRARY_SOURCE,
        text=True,
        check=True,
    )
    environment = {**tablet.build_environment(), "LD_PRELOAD": str(library_path)}
    tablet.build_environment = lambda: environment
    create_backup(tablet)
    cluster.network.partition_nodes([hub], [tablet])

    def write_branch(key, length):
        restore_backup(tablet)
        tablet.start_process()
        return [
            wait_until(lambda: tablet.put_value(key).get("id"), "a write") for _ in range(length)
        ]

    losing_ids = write_branch("losing", 3)
    tablet.stop_process()
    shutil.copytree(tablet.directory, losing_directory)
    if write_branch("winning", 6)[:3] != losing_ids:
        raise RuntimeError("the two copies opened different logs")
    cluster.network.heal_partitions()
    assert tablet.put_value("winning", 30_000)["status"] == "confirmed"
    tablet.stop_process()
    for _ in range(1 if IS_CONTROL else 25):
        hub.write_operations(
            [
                {"type": "kv.put", "key": "filler", "value": os.urandom(30).hex()}
                for _ in range(10_000)
            ],
            "?wait=confirmed",
        )
    time.sleep(8)
    del environment["LD_PRELOAD"]
    shutil.rmtree(tablet.directory)
    shutil.rmtree(tablet.runtime_directory)
    losing_directory.rename(tablet.directory)
    tablet.start_process()
    cluster.wait_until_synchronized(hub, [])
    if poll_until(lambda: "tablet" not in hub.get_members(), 30):
        return []
    print(
        hub.describe_status(), tablet.describe_status(), tablet.get_status()["counters"], sep="\n"
    )
    print(
        "receipt of the lost write:",
        tablet.get_json(f"/v1/operations/{losing_ids[0]}"),
        tablet.get_json("/v1/kv/losing"),
    )
    return ["the tablet signed two branches, and is still a member"]


run_scenario(check_fork)
