"""docs/formats/app.md: `joining/` never has a write, and another invitation replaces it.

A join fails because the inviter is down. `joining/invitation` then becomes undecryptable, as after the loss of the Keystore's
key. The crew joins with a new invitation. With --control, the file stays intact.
"""

from fault_tests.harness.tablet_support import IS_CONTROL, Launcher, run_scenario


def check_replacement(cluster):
    hub, tablet = cluster.start_hubs()[0], Launcher(cluster, "tablet")
    first_link = hub.create_invitation("tablet-1")["link"]
    hub.stop_process()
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
        if not (failure := tablet.request_join(hub.create_invitation(name)["link"])):
            return []
    return [f"two new invitations failed, the last with: {failure}"]


run_scenario(check_replacement)
