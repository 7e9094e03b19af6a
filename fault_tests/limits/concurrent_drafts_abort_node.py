"""Concurrent drafts of valid files must not abort a node that has the memory for one (G38).

The control sends them one after another.
"""

import http.client
import resource
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.stress_support import poll_until, run_check, start_cluster

HUB = "hub-00"
ROW_COUNT = 100_000
DRAFT_COUNT = 12
ADDITIONAL_MEMORY_MIB = 1024


def check_drafts(is_control):
    document = ("site,item,quantity\n" + "".join(f"depot,item-{index},1\n" for index in range(ROW_COUNT))).encode()
    with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
        token = cluster.send_request(HUB, "POST", "/v1/accounts", {"name": "dashboard", "scope": "read"})[1]["token"]
        pid = cluster.nodes[HUB]["pid"]
        limit_bytes = (cluster.get_memory_mib(HUB, "VmData") + ADDITIONAL_MEMORY_MIB) << 20
        resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))

        def send_draft(_):
            try:
                headers = {"Authorization": f"Bearer {token}"}
                return cluster.send_request(HUB, "POST", "/v1/drafts/import/stock", document, headers, 400)[0]
            except (OSError, http.client.HTTPException) as error:
                return repr(error)

        with ThreadPoolExecutor(1 if is_control else DRAFT_COUNT) as executor:
            results = list(executor.map(send_draft, range(DRAFT_COUNT)))
        if poll_until(lambda: not cluster.is_running(HUB), 2):
            return ["the hub has ended"]
        print(f"the peak is {cluster.get_memory_mib(HUB)} MiB")
        return [f"a draft got {result}" for result in results if result != 200]


if __name__ == "__main__":
    run_check(check_drafts, __doc__)
