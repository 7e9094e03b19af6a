"""If a site's 20 tablets are removed while offline, only 17 learn of it and of their writes' outcomes (G24, O19)."""

import time

from fault_tests.harness.stress_support import SetupError, run_check, start_cluster

HUB = "hub-00"
DEVICE_COUNT = 20
MAX_STALL_SECONDS = 80


def check_outcomes(is_control):
    device_count = 12 if is_control else DEVICE_COUNT
    with start_cluster(
        "--confirmers", "1", "--camps", "1", "--devices", str(device_count), "--links", "lan"
    ) as cluster:
        devices = [name for name in cluster.nodes if name != HUB]
        cluster.run_command("partition", ",".join(devices))
        entry_ids = {
            name: cluster.write_operation(name, {"type": "kv.put", "key": name, "value": 1})["id"] for name in devices
        }
        for name in devices:
            if cluster.send_request(HUB, "DELETE", f"/v1/members/{name}")[0] != 200:
                raise SetupError(f"the removal of {name} failed")
        time.sleep(5)
        cluster.run_command("heal")
        waiting, progress_at = devices, time.monotonic()
        while waiting and time.monotonic() < progress_at + MAX_STALL_SECONDS:
            time.sleep(1)
            remaining = [name for name in waiting if not cluster.is_confirmed(name, entry_ids[name])]
            if remaining != waiting:
                waiting, progress_at = remaining, time.monotonic()
        return [
            f"after {MAX_STALL_SECONDS} s without progress, a write is tentative on {cluster.describe_status(name)}"
            for name in waiting
        ]


if __name__ == "__main__":
    run_check(check_outcomes, __doc__)
