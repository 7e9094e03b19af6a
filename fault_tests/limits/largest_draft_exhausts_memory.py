"""The draft of a valid file with the most rows must take less than 400 MiB (G38).

The control's files have 1,000 rows.
"""

from fault_tests.harness.stress_support import run_check, start_cluster

HUB = "hub-00"
MAX_MEMORY_MIB = 400
FILE_FORMATS = {
    "import/stock": ("site,item,lot,quantity,expires_on", "depot,rice,L{0},1,2031-01-31"),
    "import/items": ("item,name,unit", "item-{0},Name {0},box"),
    "stocktake": ("site,item,lot,counted", "depot,rice,L{0},1"),
}


def check_drafts(is_control):
    row_count, violations = 1000 if is_control else 262_000, []
    for kind, (header, row_format) in FILE_FORMATS.items():
        document = "\n".join([header, *map(row_format.format, range(row_count))]).encode()
        with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
            start_mib = cluster.get_memory_mib(HUB)
            status_code, _ = cluster.send_request(HUB, "POST", f"/v1/drafts/{kind}", document, None, 400)
            used_mib = cluster.get_memory_mib(HUB) - start_mib
            print(f"{kind}: status {status_code}, {used_mib} MiB")
            # A file that needs too many operations is a 413.
            if status_code not in (200, 413) or used_mib > MAX_MEMORY_MIB:
                violations.append(f"the draft of {kind} got status {status_code}, and took {used_mib} MiB")
    return violations


if __name__ == "__main__":
    run_check(check_drafts, __doc__)
