"""H18: a tablet behind a link of 10 kbit/s downloads its site's cards, although one page takes over two minutes.

With --control, the link has 400 kbit/s.
"""

import base64
import os
import shutil

from fault_tests.harness.android import Tablet, run_app_scenario, throttle_tablet
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until

SNAPSHOT_INTERVAL = 65536


def run_test(cluster):
    (hub,) = cluster.start_hubs()
    notes = [base64.b64encode(os.urandom(600)).decode() for _ in range(300)]
    hub.write_operations([build_stock("receive", "camp", "rice", 1, note=note) for note in notes], wait="confirmed")
    while hub.get_status()["confirmed_length"] < 2 * SNAPSHOT_INTERVAL:
        fillers = [{"type": "kv.put", "key": "filler", "value": os.urandom(32).hex()} for _ in range(8192)]
        hub.write_operations(fillers, wait="confirmed")
    wait_until(lambda: (hub.get_status()["snapshot_length"] or 0) >= SNAPSHOT_INTERVAL, "a snapshot")
    tablet = Tablet(cluster, "tablet")
    tablet.join_database(hub)
    shutil.rmtree(tablet.directory / "data/site-index")
    link = throttle_tablet(tablet, hub, 50_000 if IS_CONTROL else 1250)
    tablet.start_process()
    if not poll_until(lambda: list(tablet.directory.glob("data/site-index/*/download")), 60):
        raise RuntimeError("the tablet has not fast-forwarded")
    # The last page is moved into the index at once.
    patterns = ["data/site-index/*/download/1.v1", "data/site-index/*/posting-index/000000000000-*"]
    has_page = poll_until(lambda: any(list(tablet.directory.glob(pattern)) for pattern in patterns), 400)
    return [] if has_page else [f"the tablet has stored no page after {link.byte_count} bytes"]


run_app_scenario(run_test)
