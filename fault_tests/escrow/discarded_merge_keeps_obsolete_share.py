"""Escrow: after `acknowledge-loss --unmerged-writes`, a connected tablet returns its obsolete share and requests a count.

The tablet issues from its share on a chain that the restored hub has lost. It follows the hub with `--merge-later`, and the
operator gives up its bundle. With --control, the tablet restarts after that.
"""

import time

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.deployment import start_proxied_hubs, start_site_device, wait_for_automatic_writes
from fault_tests.harness.escrow import check_second_issue, grant_share
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, follow_chain, restore_only_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


def check_discard(root):
    (hub,) = start_proxied_hubs(root)
    tablet = start_site_device(root, "tablet", hub)
    issue = grant_share(hub, tablet)
    wait_for_automatic_writes(hub, tablet)
    back_up_hub(hub, root / "backup")
    first_receipt = tablet.confirm_operations(issue)
    tablet.stop_process()
    restore_only_hub(hub, root / "backup")
    add_checkpoints(hub, 3)
    follow_chain(tablet, hub, "--merge-later")
    wait_for_automatic_writes(hub, tablet.start_process().wait_until_ready())
    # The tablet's automatic writes are refused during this time.
    time.sleep(5)
    for path in tablet.directory.glob("unmerged-*.kumo"):
        path.unlink()
    tablet.run_command("storage", "acknowledge-loss", "--unmerged-writes")
    if IS_CONTROL:
        tablet.stop_process().start_process().wait_until_ready()
    is_flagged = poll_until(
        lambda: hub.list_items("/v1/stock?view=confirmed", limit=10000)[0].get("needs_recount"),
        30,
        ignore=CONNECTION_ERRORS,
    )
    return ([] if is_flagged else ["the row has no `needs_recount`"]) + check_second_issue(tablet, issue, first_receipt)


run_scenario(check_discard)
