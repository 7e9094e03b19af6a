"""A recall whose outflows exceed 16 MiB as JSON is a 500 on every device that asks a hub for them (H18, H23)."""

import os

from fault_tests.harness.stress_support import run_check, start_cluster, wait_until

HUB, DEVICE = "hub-00", "device-0000"
SITE_COUNT = 150
RECALL_PATH = "/v1/reports/recall?item=rice-25kg&lot="


def check_recall(is_control):
    issue_count = 60_000 if is_control else 90_000
    with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
        cluster.run_command("stop", DEVICE)
        sites = [f"camp-{index:03}" for index in range(SITE_COUNT)]
        cluster.write_operations(
            HUB, [{"type": "stock.receive", "site": site, "item": "rice-25kg", "quantity": 10**6} for site in sites]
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
            cluster.write_operations(HUB, issues, "?wait=confirmed")
        # Other traffic makes the device fast-forward, so that it lacks the issues as a pruned device does.
        for _ in range(20):
            values = [
                {"type": "kv.put", "key": f"key-{index % 100}", "value": os.urandom(12).hex()}
                for index in range(10_000)
            ]
            cluster.write_operations(HUB, values, "?wait=confirmed")
        confirmed_length = cluster.get_status(HUB)["confirmed_length"]
        wait_until(
            lambda: cluster.get_status(HUB)["snapshot_length"] > issue_count + SITE_COUNT, "a snapshot after the issues"
        )
        cluster.run_command("start", DEVICE)
        wait_until(
            lambda: (cluster.get_status(DEVICE)["confirmed_length"] or 0) >= confirmed_length, "the device to catch up"
        )
        wait_until(lambda: cluster.get_status(DEVICE)["counters"]["snapshot_jumps"], "a fast-forward", 5)
        wait_until(lambda: cluster.send_request(HUB, "GET", RECALL_PATH)[0] == 200, "the recall on the hub")

        def request_recall():
            status_code, recall = cluster.send_request(DEVICE, "GET", RECALL_PATH, timeout_seconds=90)
            return None if status_code in (429, 503) else (status_code, recall)

        status_code, recall = wait_until(request_recall, "a final answer of the device")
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
    run_check(check_recall, __doc__)
