"""Starts earlier releases, upgrades nodes and raises the rules."""

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.options import BINARY, NEWEST_RULES_VERSION, OLD_BINARIES
from fault_tests.harness.waiting import wait_until


def upgrade_node(node):
    node.stop_process()
    node.binary = BINARY
    node.start_process()


def upgrade_hubs(hubs, binary=None):
    """Follows "Upgrade" of docs/operations.md for the hubs, and waits for a quorum."""
    for hub in hubs:
        hub.upgrade_binary(binary).start_process()
    for hub in hubs:
        hub.wait_until_ready()


def raise_rules(hubs):
    wait_until(
        lambda: hubs[0].run_command("rules", "upgrade", check=False).returncode == 0, "`kumo rules upgrade` to succeed"
    )
    wait_until_synchronized(hubs)


def raise_to_newest_rules(hub):
    wait_until(
        lambda: (
            hub.run_command("rules", "upgrade", check=False)
            and hub.get_status()["rules_version"] == NEWEST_RULES_VERSION
        ),
        "the newest rules_version",
    )


def start_old_database(cluster, hub):
    """Creates the database with release 0.3.0, whose program `KUMO_BINARY_2DEE6307` names."""
    hub.binary = OLD_BINARIES["0.3.0"]
    cluster.start_database(hub, {})


def upgrade_database(hub):
    hub.binary = BINARY
    restart_node(hub)
    hub.wait_until_ready()
    hub.run_command("rules", "upgrade", check=False)
    wait_until(lambda: hub.get_status()["rules_version"] == NEWEST_RULES_VERSION, "the newest rules_version")
