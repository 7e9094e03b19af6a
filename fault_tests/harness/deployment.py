"""Starts hubs and devices as separate nodes, for scenarios that need no Fleet or Mesh."""

import signal
import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.node import Node
from fault_tests.harness.waiting import CONNECTION_ERRORS, PLANNING_SECONDS, wait_until


def start_hub(root, name="hub", *serve_arguments, init_arguments=()):
    """Starts the only hub of a new database."""
    hub = Node(root, name, uses_quic=False).initialize(None, "--planned-hubs", 1, *init_arguments)
    return hub.start_process(*serve_arguments).wait_until_ready()


def enrol_device(root, hub, name, roles=("writer",)):
    """Returns a new, stopped member. Its `kumo.toml` names a proxy to `hub`, which `set_connected` controls."""
    device = Node(root, name, uses_quic=False)
    device.initialize(hub, f"--peer={hub.site}={device.add_proxy(hub, has_small_buffers=True).address}")
    hub.add_member(device, *roles)
    return device


def add_device(root, hub, name, role="writer"):
    return enrol_device(root, hub, name, [role]).start_process().wait_until_ready()


def start_hubs(root, hub_count, binary=None, init_arguments=()):
    """Follows "Deploy 15 hubs" of docs/operations.md. Every hub is also an admin."""
    hubs = [Node(root, f"hub-{index:02}", binary=binary) for index in range(hub_count)]
    hubs[0].initialize(None, *init_arguments).start_process(peers=hubs).wait_until_ready()
    for hub in hubs[1:]:
        hubs[0].add_member(hub.initialize(hubs[0]), "writer")
        hub.start_process(peers=hubs).wait_until_ready()
        hubs[0].add_member(hub, "writer", "confirmer", "admin")
        wait_until(lambda: hub.get_status()["confirmer_state"] == "current", f"{hub.name} to be current")
        hubs[0].wait_until_ready()
    return hubs


def start_device(root, name, hubs, site=None, binary=None, roles=("writer",), directory_name=None):
    device = Node(root, name, site, binary=binary, directory_name=directory_name).initialize(hubs[0])
    hubs[0].add_member(device, *roles)
    return device.start_process(peers=hubs).wait_until_ready()


def stop_nodes(nodes):
    for node in nodes:
        if node.is_running():
            node.process.send_signal(signal.SIGTERM)
    for node in nodes:
        if node.process:
            node.process.wait(60)


def start_proxied_hubs(root, hub_count=1, create_volume=lambda name: None):
    hubs = [
        Node(root, "hub-0", volume=create_volume("hub-0"), uses_quic=False).initialize(
            None, "--planned-hubs", hub_count
        )
    ]
    hubs[0].start_process().wait_until_ready()
    for index in range(1, hub_count):
        name = f"hub-{index}"
        hub = Node(root, name, volume=create_volume(name), uses_quic=False).initialize(hubs[0]).add_peers(*hubs)
        hubs[0].add_member(hub, "writer")
        hub.start_process().wait_until_ready()
        hubs[0].add_member(hub, "writer", "confirmer", "admin")
        wait_until(lambda: hub.get_status()["confirmer_state"] == "current", f"confirmer_state current on {name}")
        hubs.append(hub)
    return hubs


def start_proxied_device(root, name, hubs, volume=None, site=None, other_peers=()):
    device = (
        Node(root, name, site=site, volume=volume, uses_quic=False).initialize(hubs[0]).add_peers(*hubs, *other_peers)
    )
    hubs[0].add_member(device, "writer")
    return device.start_process().wait_until_ready()


def disconnect_device(device):
    device.set_connected(False)
    wait_until(lambda: not device.get_status()["peers"], f"the end of the links of {device.name}")


def start_site_device(root, name, hub, site="north", **options):
    """Starts a device that is limited to the site `north`. Its LAN is `site`; with another, a hub owner keeps a part."""
    device = start_proxied_device(root, name, [hub], site=site, **options)
    hub.confirm_operations({"type": "member.set_sites", "member": name, "sites": ["north"]})
    return device


def wait_for_automatic_writes(*nodes):
    wait_until_synchronized(nodes)
    time.sleep(PLANNING_SECONDS)
    wait_until_synchronized(nodes)


def start_without_hub(device):
    device.start_process()
    wait_until(lambda: device.get_status()["state"] == "ready", f"the view of the offline node {device.name}")


def wait_until_merged(hub, device):
    """Waits until both nodes have confirmed the same entries, and have no others."""

    def has_equal_lengths():
        pages = [node.get_json("/v1/stock") for node in (hub, device)]
        return len({page[field] for page in pages for field in ("length", "confirmed_length")}) == 1

    hub.wait_until_ready()
    device.wait_until_ready()
    wait_until(has_equal_lengths, f"the merge of {device.name}", ignore=CONNECTION_ERRORS)


def restart_node(node, **options):
    node.stop_process()
    node.start_process(**options)
