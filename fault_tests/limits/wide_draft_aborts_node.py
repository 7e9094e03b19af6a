"""A draft of 40 MB with a very long header takes over 3 GiB, so a `read` token aborts a node that has less (G38, H25, H26)."""

import http.client
import resource

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until

HUB = "hub-00"
FILE_BYTES = 40_000_000
# The limit is on address space, of which the allocator reserves about 1 GiB at the start.
ADDITIONAL_MEMORY_MIB = 1536


def check_draft(root):
    padding = b"\n,," * (FILE_BYTES // 3) if IS_CONTROL else b"," * FILE_BYTES
    document = b"site,item,quantity" + padding + b"\ndepot,rice,1\n"
    with Cluster(root, 1, 1, 1) as cluster:
        token = cluster[HUB].send_request("POST", "/v1/accounts", {"name": "dashboard", "scope": "read"})[1]["token"]
        pid, limit_bytes = (
            cluster[HUB].get_process_id(),
            (cluster[HUB].get_memory_mib("VmData") + ADDITIONAL_MEMORY_MIB) << 20,
        )
        resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
        try:
            status_code, _ = cluster[HUB].send_request(
                "POST", "/v1/drafts/import/stock", document, headers={"Authorization": f"Bearer {token}"}, timeout=150
            )
            print(f"the draft was answered with {status_code}, after a peak of {cluster[HUB].get_memory_mib()} MiB")
        except (OSError, http.client.HTTPException) as error:
            print(f"the draft got no answer: {error!r}")
        if poll_until(lambda: not cluster[HUB].is_running(), 2, interval=0.2):
            return [f"the hub has ended: {[line for line in cluster[HUB].read_log().splitlines() if 'memory' in line]}"]
        return []


if __name__ == "__main__":
    run_scenario(check_draft)
