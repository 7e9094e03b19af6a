"""docs/formats/app.md: `console-token` only restricts the console.

The token of a console that requires a PIN becomes undecryptable. The node must still start, and the console must not get the
owner's token. With --control, the file does not exist, and the console has the owner's token.
"""

from fault_tests.harness.android import Launcher, create_app_invitation, run_app_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_start(cluster):
    hub, tablet = cluster.start_hubs()[0], Launcher(cluster, "tablet")
    tablet.start_process()
    if failure := tablet.request_join(create_app_invitation(hub, "tablet-1")["link"]):
        raise RuntimeError(failure)
    tablet.wait_until_ready()
    tablet.stop_process()
    if not IS_CONTROL:
        (tablet.root / "member" / "console-token").write_bytes(bytes([1] * 64))

    tablet.start_process()
    if not (response := poll_until(lambda: tablet.send_request("GET", "/v1/accounts"), 60)):
        return [f"the node does not start: {tablet.call_launcher('notice')}"]
    expected_status = 200 if IS_CONTROL else 401
    return [] if response[0] == expected_status else [f"the console's token gets {response}"]


run_app_scenario(check_start)
