"""Nodes that all dial each other, through links that can be partitioned, delayed and throttled."""

import signal

from fault_tests.harness.mesh_network import MeshNetwork
from fault_tests.harness.node import Node
from fault_tests.harness.scenario import run_scenario


class MeshNode(Node):
    """`label` names its directory, and `name` its member. `process` is None after `stop_process`."""

    # A scenario polls nodes that are paused.
    read_timeout, status_timeout = 20, 5

    def __init__(self, cluster, label, site=None, name=None):
        super().__init__(cluster.root, name or label, site or label, directory_name=label, uses_quic=False)
        self.cluster = cluster

    def use_configured_peers_only(self):
        return super().use_configured_peers_only() if self.cluster.uses_proxies else self

    def list_peer_flags(self, peers):
        """`peers` defaults to all nodes."""
        cluster = self.cluster
        get_port = lambda peer: cluster.network.get_proxy_port(self, peer) if cluster.uses_proxies else peer.peer_port
        peers = cluster.nodes if peers is None else peers
        return [f"--peer={peer.site}=127.0.0.1:{get_port(peer)}" for peer in peers if peer is not self]

    def stop_process(self, signal_number=signal.SIGTERM):
        super().stop_process(signal_number).process = None
        return self


class Mesh:
    def __init__(self, root, uses_proxies=True):
        self.root, self.nodes, self.network, self.uses_proxies = root, [], MeshNetwork(), uses_proxies

    def create_node(self, label, site=None, name=None):
        """Every node must be created before the first one starts, since peers are fixed at a start."""
        self.nodes.append(MeshNode(self, label, site, name))
        return self.nodes[-1]

    def start_database(self, founder, roles_by_node, *init_arguments):
        if not founder.process:
            founder.initialize(None, *init_arguments).start_process()
        founder.wait_until_ready()
        for node in roles_by_node:
            founder.set_roles(node.initialize(founder), "writer")
        for node in roles_by_node:
            node.start_process()
        for node, roles in roles_by_node.items():
            founder.set_roles(node.wait_until_ready(), *roles)
        self.wait_until_synchronized(founder, roles_by_node)

    def wait_until_synchronized(self, source, nodes):
        """Waits until `nodes` have a quorum, and the present confirmed length of `source`."""
        length = source.get_status()["confirmed_length"]
        for node in [source, *nodes]:
            node.wait_for_confirmed_length(length)
            node.wait_until_ready()


def run_mesh_scenario(scenario, uses_proxies=True):
    """Runs `scenario(cluster)` on a Mesh without nodes."""
    run_scenario(lambda root: scenario(Mesh(root, uses_proxies)))
