"""Status: a restored hub that downloads the intact chain of the other two is not told that they have given up entries.

One of three hubs is restored from a copy, wiped (--wipe) or damaged (--damage), and catches up over a slow link that starts 7 s after it.
With --two, there are two hubs. With --obey, the operator follows the advice. With --control, the link is up from the start.
"""

import os
import shutil
import sys
import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub
from fault_tests.harness.scenario import run_scenario


def check_status(root):
    hubs = start_proxied_hubs(root, 2 if "--two" in sys.argv else 3)
    hub = hubs[-1]
    back_up_hub(hub, root / "backup")
    put_rows(hubs[0], "row", 12000, value_bytes=1000, batch_size=200)
    wait_for_automatic_writes(*hubs)
    hub.stop_process()
    if "--wipe" in sys.argv:
        shutil.rmtree(hub.data_directory)
    elif "--damage" in sys.argv:
        path = max((hub.data_directory / "wal").iterdir(), key=lambda path: path.stat().st_size)
        os.truncate(path, 100_000)
    else:
        hub.restore_backup(root / "backup")
    for proxy in hub.proxies:
        proxy.delay_seconds = 0.3
    hub.set_connected(IS_CONTROL)
    hub.start_process()
    time.sleep(0 if IS_CONTROL else 7)
    hub.set_connected(True)
    start, violations, last_summary = time.monotonic(), [], None
    while (status := hub.get_status())["state"] != "ready" and time.monotonic() < start + 100:
        if (summary := (status["state"], status["quorum"], status["problems"])) != last_summary:
            print(f"{time.monotonic() - start:.1f} s", hub.describe_status())
        last_summary = summary
        if not violations and "given up confirmed entries" in str(status["problems"]):
            violations.append(hub.describe_status())
            if "--obey" in sys.argv:
                print(hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False))
                time.sleep(0.5)
                print(hub.send_request("GET", "/v1/digest"), hub.describe_status())
        time.sleep(0.1)
    print(f"{time.monotonic() - start:.1f} s", hub.describe_status())
    return violations


run_scenario(check_status)
