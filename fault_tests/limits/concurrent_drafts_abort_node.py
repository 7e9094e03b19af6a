"""Concurrent drafts of valid files must not abort a node that has the memory for one (G38).

The control sends them one after another.
"""

import http.client
import resource
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until

HUB = "hub-00"
ROW_COUNT = 100_000
DRAFT_COUNT = 12
ADDITIONAL_MEMORY_MIB = 1024


def check_drafts(root):
    document = ("site,item,quantity\n" + "".join(f"depot,item-{index},1\n" for index in range(ROW_COUNT))).encode()
    with Cluster(root, 1, 1, 1) as cluster:
        token = cluster[HUB].send_request("POST", "/v1/accounts", {"name": "dashboard", "scope": "read"})[1]["token"]
        pid = cluster[HUB].get_process_id()
        limit_bytes = (cluster[HUB].get_memory_mib("VmData") + ADDITIONAL_MEMORY_MIB) << 20
        resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))

        def send_draft(_):
            try:
                headers = {"Authorization": f"Bearer {token}"}
                return cluster[HUB].send_request(
                    "POST", "/v1/drafts/import/stock", document, headers=headers, timeout=400
                )[0]
            except (OSError, http.client.HTTPException) as error:
                return repr(error)

        with ThreadPoolExecutor(1 if IS_CONTROL else DRAFT_COUNT) as executor:
            results = list(executor.map(send_draft, range(DRAFT_COUNT)))
        if poll_until(lambda: not cluster[HUB].is_running(), 2, interval=0.2):
            return ["the hub has ended"]
        print(f"the peak is {cluster[HUB].get_memory_mib()} MiB")
        return [f"a draft got {result}" for result in results if result != 200]


if __name__ == "__main__":
    run_scenario(check_drafts)
