"""E6: an interrupted join resumes with the same invitation.

The app is killed after the enrolment and before the end of the download. The crew then pastes the link with its last
characters missing, which is refused, and pastes the whole link. With --control, the truncated link is left out.
"""

from fault_tests.harness.android import Launcher, create_app_invitation, run_app_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_resumption(cluster):
    hub, tablet = cluster.start_hubs()[0], Launcher(cluster, "tablet")
    for _ in range(3):
        hub.write_operations(
            [{"type": "kv.put", "key": f"key-{index}", "value": index} for index in range(10000)], wait="confirmed"
        )
    link = create_app_invitation(hub, tablet.name)["link"]
    tablet.start_process()
    tablet.call_launcher("join", link)
    wait_until(lambda: "renewWakeLock" in tablet.call_launcher("calls"), "the start of the download", interval=0.002)
    tablet.stop_process()
    if (tablet.root / "member").exists():
        raise RuntimeError("the join ended before the kill")

    tablet.start_process()
    if not IS_CONTROL:
        print("truncated link:", tablet.request_join(link[:-4]))
    failure = tablet.request_join(link)
    return [f"the join with the same invitation failed: {failure}"] if failure else []


run_app_scenario(check_resumption)
