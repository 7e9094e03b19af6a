"""docs/formats/app.md: `joining/` never has a write, and another invitation replaces it.

A join fails because the inviter is down. `joining/invitation` then becomes undecryptable, as after the loss of the Keystore's
key. The crew joins with a new invitation. With --control, the file stays intact.
"""

import signal

from fault_tests.harness.android import Launcher, create_app_invitation, run_app_scenario
from fault_tests.harness.options import IS_CONTROL


def check_replacement(cluster):
    hub, tablet = cluster.start_hubs()[0], Launcher(cluster, "tablet")
    first_link = create_app_invitation(hub, "tablet-1")["link"]
    hub.stop_process(signal.SIGKILL)
    tablet.start_process()
    print("first join:", tablet.request_join(first_link))
    tablet.stop_process()
    if not IS_CONTROL:
        for name in ["invitation", "secrets"]:
            (tablet.root / "joining" / name).write_bytes(bytes([1] * 64))

    hub.start_process()
    hub.wait_until_ready()
    tablet.start_process()
    for name in ["tablet-2", "tablet-3"]:
        if not (failure := tablet.request_join(create_app_invitation(hub, name)["link"])):
            return []
    return [f"two new invitations failed, the last with: {failure}"]


run_app_scenario(check_replacement)
