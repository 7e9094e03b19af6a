"""A hub that has imported no part of its backup does not wait for one (docs/operations.md, `trust-disk`).

A new machine's first import is truncated. It then catches up over its link, becomes a hub, and crashes once. Later, every
hub is restored from a copy of its directory. With --control, that first import is whole. --old-backup: 0.3.0 wrote the file.
"""

import signal
import sys
import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.upgrades import upgrade_hubs
from fault_tests.harness.waiting import poll_until, wait_until


def run_test(root):
    (founder,) = start_hubs(root, 1, OLD_BINARIES["0.3.0"] if "--old-backup" in sys.argv else None)
    hub, path = Node(root, "hub-01").initialize(founder), root / "seed.kumo"
    founder.add_member(hub, "writer")
    change_stock(founder, "stock.receive", 100)
    founder.run_command("bundle", "export", path)
    upgrade_hubs([founder])
    if not IS_CONTROL:
        path.write_bytes(path.read_bytes()[:-100])
    log_step(hub.start_process(peers=[]).capture_command("bundle", "import", path, check=False))
    hubs = [founder, hub]
    founder.stop_process().start_process(peers=hubs).wait_until_ready()
    hub.wait_until_ready()
    founder.add_member(hub, "writer", "confirmer", "admin")
    wait_until(lambda: hub.get_status()["confirmer_state"] == "current", "hub-01 to be current")
    hub.stop_process(signal.SIGKILL).start_process(peers=hubs).wait_until_ready()
    for _ in range(5):
        change_stock(hub, "stock.receive", 100)
    wait_until_synchronized(hubs)
    for node in hubs:
        node.stop_process(signal.SIGKILL).create_backup()
    for node in hubs:
        node.restore_backup()
        node.reboot_machine().start_process()
    time.sleep(6)
    arguments = "confirmer", "trust-disk", "--accept-data-loss"
    outputs = [node.capture_command(*arguments, check=False)[1] for node in hubs]
    return [] if poll_until(lambda: hub.get_status()["quorum"], 10) else [f"the hubs have no quorum: {outputs}"]


run_scenario(run_test)
