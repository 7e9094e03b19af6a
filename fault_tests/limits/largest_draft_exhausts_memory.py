"""The draft of a valid file with the most rows must take less than 400 MiB (G38).

The control's files have 1,000 rows.
"""

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

HUB = "hub-00"
MAX_MEMORY_MIB = 400
FILE_FORMATS = {
    "import/stock": ("site,item,lot,quantity,expires_on", "depot,rice,L{0},1,2031-01-31"),
    "import/items": ("item,name,unit", "item-{0},Name {0},box"),
    "stocktake": ("site,item,lot,counted", "depot,rice,L{0},1"),
}


def check_drafts(root):
    row_count, violations = 1000 if IS_CONTROL else 262_000, []
    for kind, (header, row_format) in FILE_FORMATS.items():
        document = "\n".join([header, *map(row_format.format, range(row_count))]).encode()
        with Cluster(root, 1, 1, 1) as cluster:
            start_mib = cluster[HUB].get_memory_mib()
            status_code, _ = cluster[HUB].send_request(
                "POST", f"/v1/drafts/{kind}", document, headers=None, timeout=400
            )
            used_mib = cluster[HUB].get_memory_mib() - start_mib
            print(f"{kind}: status {status_code}, {used_mib} MiB")
            # A file that needs too many operations is a 413.
            if status_code not in (200, 413) or used_mib > MAX_MEMORY_MIB:
                violations.append(f"the draft of {kind} got status {status_code}, and took {used_mib} MiB")
    return violations


if __name__ == "__main__":
    run_scenario(check_drafts)
