"""G31, G5: a hub that `rsync -a` has restored confirms again only after `trust-disk`.

An only hub with a planned count of 1 is copied while clients write. It confirms an issue of its last 100 units, and loses
power. The copy is put back as `rsync -a --delete` does. That is repeated in up to 15 databases, since the copy must have a
checkpoint whose sync was in progress. With --control, the hub is idle during the copy.
"""

import signal
import threading
import time

from fault_tests.harness.damage import copy_running_directory, synchronize_directory, write_until_stopped
from fault_tests.harness.deployment import start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until

ISSUE = {"type": "stock.issue", "site": "north", "item": "insulin", "quantity": 100}


def check_restore(root):
    (hub,) = start_proxied_hubs(root)
    hub.stop_process().start_process().wait_until_ready()
    hub.confirm_operations({**ISSUE, "type": "stock.receive"})
    stop_event = threading.Event()
    writers = [
        threading.Thread(target=write_until_stopped, args=(hub, stop_event)) for _ in range(0 if IS_CONTROL else 4)
    ]
    for writer in writers:
        writer.start()
    time.sleep(0.3)
    copy_running_directory(hub, root / "backup")
    stop_event.set()
    for writer in writers:
        writer.join()
    (first_receipt,) = hub.confirm_operations(ISSUE)
    hub.reboot_machine(signal.SIGKILL)
    time.sleep(0.2)
    synchronize_directory(root / "backup", hub.directory)
    hub.start_process()
    poll_until(lambda: (status := hub.get_status())["quorum"] or "lost data" in (status["confirmation_wait"] or ""), 12)
    violations = []
    if hub.get_status()["quorum"]:
        violations.append(
            f"the last 100 units were issued as {first_receipt}, and without trust-disk again as "
            f"{hub.confirm_operations(ISSUE)[0]}; {hub.describe_status()}"
        )
    hub.stop_process()
    return violations


def repeat_restore(root):
    for attempt_index in range(15):
        (root / str(attempt_index)).mkdir()
        if violations := check_restore(root / str(attempt_index)):
            print(f"attempt_index: {attempt_index}")
            return violations
    return []


run_scenario(repeat_restore)
