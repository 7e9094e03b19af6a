"""A write whose retry gets a 409 is not saved.

Its first attempt waits for the share of a paused tablet, on a connection that stays open. After another write's timeout,
the retry must still wait for that attempt, which is saved once the tablet resumes. With --control, there is no other write.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from fault_tests.harness.escrow import start_site_tablets
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    owner, tablet = start_site_tablets(fleet)
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 90))
    fleet.connect(owner, tablet, idle_seconds=PLANNING_SECONDS)
    issue = build_stock("issue", "north", "insulin", 80)
    owner.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        other_writes = [] if IS_CONTROL else [executor.submit(tablet.send_operation, issue, key="other")]
        # The other write waits for 5 s.
        time.sleep(4)
        first_attempt = executor.submit(tablet.send_operation, issue, key="issue")
        wait(other_writes)
        retry = executor.submit(tablet.send_operation, issue, key="issue")
        wait([retry], timeout=0.5)
        owner.process.send_signal(signal.SIGCONT)
    print(first_attempt.result(), retry.result(), sep="\n")
    status, quantity = retry.result()[0], tablet.get_stock_row("north", "insulin")["quantity"]
    check_condition(
        (status, quantity) in [(200, 10), (409, 90)], f"the retry got {status}, and {quantity} of 90 units remain"
    )


run_fleet_scenario(run_test)
