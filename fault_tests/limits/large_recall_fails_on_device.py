"""A recall whose outflows exceed 16 MiB as JSON is a 500 on every device that asks a hub for them (H18, H23)."""

import os

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

HUB, DEVICE = "hub-00", "device-0000"
SITE_COUNT = 150
RECALL_PATH = "/v1/reports/recall?item=rice-25kg&lot="


def check_recall(root):
    issue_count = 60_000 if IS_CONTROL else 90_000
    with Cluster(root, 1, 1, 1) as cluster:
        cluster.run_command("stop", DEVICE)
        sites = [f"camp-{index:03}" for index in range(SITE_COUNT)]
        cluster[HUB].write_operations(
            [{"type": "stock.receive", "site": site, "item": "rice-25kg", "quantity": 10**6} for site in sites],
            timeout=180,
        )
        issues = [
            {
                "type": "stock.issue",
                "site": sites[index % SITE_COUNT],
                "item": "rice-25kg",
                "quantity": 1 + index % 7,
                "operator": "amina",
            }
            for index in range(10_000)
        ]
        for _ in range(issue_count // len(issues)):
            cluster[HUB].write_operations(issues, timeout=180, wait="confirmed")
        # Other traffic makes the device fast-forward, so that it lacks the issues as a pruned device does.
        for _ in range(20):
            values = [
                {"type": "kv.put", "key": f"key-{index % 100}", "value": os.urandom(12).hex()}
                for index in range(10_000)
            ]
            cluster[HUB].write_operations(values, timeout=180, wait="confirmed")
        confirmed_length = cluster[HUB].get_status()["confirmed_length"]
        wait_until(
            lambda: cluster[HUB].get_status()["snapshot_length"] > issue_count + SITE_COUNT,
            "a snapshot after the issues",
            90,
            interval=0.2,
        )
        cluster.run_command("start", DEVICE)
        wait_until(
            lambda: (cluster[DEVICE].get_status()["confirmed_length"] or 0) >= confirmed_length,
            "the device to catch up",
            90,
            interval=0.2,
        )
        wait_until(
            lambda: cluster[DEVICE].get_status()["counters"]["snapshot_jumps"], "a fast-forward", 5, interval=0.2
        )
        wait_until(
            lambda: cluster[HUB].send_request("GET", RECALL_PATH)[0] == 200, "the recall on the hub", 90, interval=0.2
        )

        def request_recall():
            status_code, recall = cluster[DEVICE].send_request("GET", RECALL_PATH, timeout=90)
            return None if status_code in (429, 503) else (status_code, recall)

        status_code, recall = wait_until(request_recall, "a final answer of the device", 90, interval=0.2)
        if status_code >= 500:
            return [
                f"the hub lists the recall of {issue_count} issues, but the connected device answers {status_code}: {recall}"
            ]
        if (
            status_code == 200
            and recall["has_all_outflows"]
            and not recall.get("next")
            and len(recall["outflows"]) != issue_count
        ):
            return [f"the device lists {len(recall['outflows'])} outflows as complete; expected {issue_count}"]
        return []


if __name__ == "__main__":
    run_scenario(check_recall)
