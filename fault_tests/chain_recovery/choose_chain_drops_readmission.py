"""O21: `recover choose-chain` merges membership changes. Only the chosen chain's own removals prevail.

The tablet is a writer at the end of both chains, and the chosen chain never removed it.
Trigger: the abandoned chain removed the tablet and added it again with `--readmit`.
Control: it made no membership change.
"""

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock


def check_merge(root):
    hubs = start_hubs(root, 3)
    hub, tablet = hubs[0], start_device(root, "tablet", hubs).stop_process()
    change_stock(hub, "stock.receive", 100)
    back_up_hubs(hubs)
    if not IS_CONTROL:
        hub.run_command("member", "remove", tablet.name)
        hub.add_member(tablet, "writer", arguments=["--readmit"])
    wait_until_synchronized([hub, tablet.start_process().wait_until_ready()])
    receipts = [change_stock(tablet, "stock.issue", 10) for _ in range(5)]
    tablet.run_command("bundle", "export", root / "lost.kumo")
    tablet.stop_process()
    restore_hubs(hubs)
    hub.put_value("chosen", wait="confirmed", timeout_ms=40000)
    log_step(hub.capture_command("recover", "choose-chain", root / "lost.kumo", "--yes")[1])
    violations = []
    if reasons := [reason for receipt in receipts if (reason := hub.find_receipt(receipt["id"])["reason"])]:
        violations.append(
            f"confirmed and applied issues are now rejected as {reasons}; stock is {hub.sum_stock('confirmed')}, expected 50"
        )
    if tablet.name not in hub.get_member_roles():
        violations.append(f"the tablet is removed; members: {sorted(hub.get_member_roles())}")
    exit_code, output = tablet.capture_command("recover", "follow", "--peer", hub.address, "--yes", check=False)
    if exit_code:
        violations.append(f"recover follow exited with {exit_code}: {output}")
    return violations


run_scenario(check_merge)
