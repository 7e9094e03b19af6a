"""Invitations, joins, site limits and clerks' accounts."""

import threading


def get_member_sites(node, name):
    """Returns the sites that the member `name` is limited to, or None if it has no limit."""
    return next((row["sites"] for row in node.list_items("/v1/site-rights") if row["member"] == name), None)


def create_invitation(inviter, name, *flags):
    return inviter.run_command("invite", "--name", name, *flags).stdout.strip()


def start_join(device, token):
    """Runs `kumo join` in a thread, which is returned. `device.join_result` then has the command's result."""

    def run_join():
        device.join_result = device.run_command("join", token, *device.list_network_flags(), check=False)
        print(f"join of {device.name}: exit code {device.join_result.returncode} {device.join_result.stderr.strip()}")

    thread = threading.Thread(target=run_join)
    thread.start()
    return thread


def join_device(fleet, token, directory_name):
    """Returns a running, connected device that has joined with `token`."""
    device = fleet.create_node(directory_name)
    device.run_command("join", token, *device.list_network_flags())
    device.read_identity().use_configured_peers_only()
    device.proxy = device.add_proxy(fleet.hub, is_open=False)
    (device.directory / "kumo.toml").write_text(
        f'configured_peers_only = true\npeers = ["hub={device.proxy.address}"]\n'
    )
    device.start_process(*device.list_network_flags())
    fleet.connect(device, idle_seconds=0)
    return device


def sign_in_clerk(node, name):
    """Adds the clerk `name` to `node`, and returns the token of a session."""
    node.add_account(name, "clerk", pin="1234")
    return node.open_session(name, "1234")
