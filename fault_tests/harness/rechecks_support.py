"""The fleet of `rights_support`, for the second round of tests of the fixes after 0.3.0."""

from fault_tests.harness.rights_support import *


def get_member_sites(node, name):
    """Returns the sites that the member `name` is limited to, or None if it has no limit."""
    return next((row["sites"] for row in node.list_items("site-rights") if row["member"] == name), None)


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
