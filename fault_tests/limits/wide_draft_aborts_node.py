"""A draft of 40 MB with a very long header takes over 3 GiB, so a `read` token aborts a node that has less (G38, H25, H26)."""

import http.client
import resource

from fault_tests.harness.stress_support import poll_until, run_check, start_cluster

HUB = "hub-00"
FILE_BYTES = 40_000_000
# The limit is on address space, of which the allocator reserves about 1 GiB at the start.
ADDITIONAL_MEMORY_MIB = 1536


def check_draft(is_control):
    padding = b"\n,," * (FILE_BYTES // 3) if is_control else b"," * FILE_BYTES
    document = b"site,item,quantity" + padding + b"\ndepot,rice,1\n"
    with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
        token = cluster.send_request(HUB, "POST", "/v1/accounts", {"name": "dashboard", "scope": "read"})[1]["token"]
        pid, limit_bytes = (
            cluster.nodes[HUB]["pid"],
            (cluster.get_memory_mib(HUB, "VmData") + ADDITIONAL_MEMORY_MIB) << 20,
        )
        resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
        try:
            status_code, _ = cluster.send_request(
                HUB, "POST", "/v1/drafts/import/stock", document, {"Authorization": f"Bearer {token}"}, 150
            )
            print(f"the draft was answered with {status_code}, after a peak of {cluster.get_memory_mib(HUB)} MiB")
        except (OSError, http.client.HTTPException) as error:
            print(f"the draft got no answer: {error!r}")
        if poll_until(lambda: not cluster.is_running(HUB), 2):
            return [f"the hub has ended: {[line for line in cluster.read_log(HUB).splitlines() if 'memory' in line]}"]
        return []


if __name__ == "__main__":
    run_check(check_draft, __doc__)
