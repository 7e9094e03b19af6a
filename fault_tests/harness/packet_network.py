"""Nodes behind TCP and UDP proxies that can shape or block each direction, so that QUIC works through them.

Each node has its own loopback IP, so a proxy identifies the sender by its source IP.
"""

import asyncio
import base64
import collections
import contextlib
import os
import random
import socket
import threading
import time

from fault_tests.harness.node import Node, allocate_port
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


class Direction:
    """One direction of a link. Several pairs of nodes may share it."""

    def __init__(
        self,
        delay=0.0,
        kbit=None,
        loss=0.0,
        duplication=0.0,
        jitter=0.0,
        max_udp_bytes=65535,
        max_udp_flow_packets=None,
        queue_seconds=1.0,
        is_blocked=False,
    ):
        vars(self).update(locals())
        self.free_at, self.byte_count, self.flow_packet_counts = 0.0, 0, collections.Counter()

    def reserve_bytes(self, byte_count):
        """Returns the time at which `byte_count` bytes have left the bottleneck."""
        self.byte_count += byte_count
        self.free_at = max(self.free_at, time.monotonic()) + (byte_count * 8 / 1000 / self.kbit if self.kbit else 0)
        return self.free_at


class PacketNetwork:
    def __init__(self, root):
        self.root, self.nodes, self.directions, self.default = root, [], {}, Direction()
        self.prefix = f"127.{random.randrange(1, 255)}.{random.randrange(200, 255)}"
        self.loop, self.tasks = asyncio.new_event_loop(), set()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def get_direction(self, source_ip, destination_ip):
        return self.directions.get((source_ip, destination_ip), self.default)

    def set_links(self, sources, destinations, forward=None, backward=None):
        """Sets both directions between each of `sources` and each of `destinations`. None is unshaped."""
        for source in sources:
            for destination in destinations:
                self.directions[source.host, destination.host] = forward or self.default
                self.directions[destination.host, source.host] = backward or self.default

    def block_links(self, sources, destinations):
        self.set_links(sources, destinations, Direction(is_blocked=True), Direction(is_blocked=True))

    def add_proxy(self, node):
        asyncio.run_coroutine_threadsafe(self.start_proxy(node), self.loop).result()

    async def start_proxy(self, node):
        node.server = await asyncio.start_server(
            lambda *streams: self.relay_tcp(node, *streams), node.host, node.proxy_port
        )
        front = self.open_udp((node.host, node.proxy_port))
        flows = node.udp_flows = {}

        def handle_reply(back, client):
            with contextlib.suppress(OSError):
                self.send_udp(node.host, client[0], front, back.recv(65535), client)

        def handle_request():
            with contextlib.suppress(OSError):
                packet, client = front.recvfrom(65535)
                back = flows.pop(client, None)
                if not back:
                    back = self.open_udp((client[0], 0))
                    self.loop.add_reader(back, handle_reply, back, client)
                flows[client] = back
                if len(flows) > 100:
                    oldest = flows.pop(next(iter(flows)))
                    self.loop.remove_reader(oldest)
                    oldest.close()
                self.send_udp(client[0], node.host, back, packet, (node.host, node.peer_port))

        self.loop.add_reader(front, handle_request)

    @staticmethod
    def open_udp(address):
        udp = socket.socket(type=socket.SOCK_DGRAM)
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        udp.bind(address)
        udp.setblocking(False)
        return udp

    def send_udp(self, source_ip, destination_ip, udp, packet, address):
        direction = self.get_direction(source_ip, destination_ip)
        is_queue_full = direction.free_at - time.monotonic() > direction.queue_seconds
        if direction.is_blocked or len(packet) > direction.max_udp_bytes or is_queue_full:
            return
        if direction.max_udp_flow_packets is not None:
            direction.flow_packet_counts[udp, address] += 1
            if direction.flow_packet_counts[udp, address] > direction.max_udp_flow_packets:
                return
        arrival = direction.reserve_bytes(len(packet) + 28) + direction.delay

        def deliver_packet():
            with contextlib.suppress(OSError):
                udp.sendto(packet, address)

        for _ in range((random.random() >= direction.loss) + (random.random() < direction.duplication)):
            self.loop.call_at(arrival + random.random() * direction.jitter, deliver_packet)

    async def wait_for_direction(self, *pair):
        while (direction := self.get_direction(*pair)).is_blocked:
            await asyncio.sleep(0.1)
        return direction

    async def relay_tcp(self, node, reader, writer):
        self.tasks.add(asyncio.current_task())
        client_ip, writers = writer.get_extra_info("peername")[0], [writer]
        with contextlib.suppress(OSError, asyncio.TimeoutError):
            for pair in [(client_ip, node.host), (node.host, client_ip)]:
                await asyncio.sleep((await asyncio.wait_for(self.wait_for_direction(*pair), 5)).delay)
            back_reader, back_writer = await asyncio.open_connection(
                node.host, node.peer_port, local_addr=(client_ip, 0)
            )
            writers.append(back_writer)
            copies = [
                asyncio.create_task(self.copy_stream(reader, back_writer, client_ip, node.host)),
                asyncio.create_task(self.copy_stream(back_reader, writer, node.host, client_ip)),
            ]
            await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
            for task in copies:
                task.cancel()
        for stream in writers:
            stream.close()
        self.tasks.discard(asyncio.current_task())

    async def copy_stream(self, reader, writer, *pair):
        arrival = 0.0
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1400 if (self.get_direction(*pair).kbit or 1e9) < 5000 else 65536):
                direction = await self.wait_for_direction(*pair)
                await asyncio.sleep(direction.reserve_bytes(len(chunk) + 52) - time.monotonic() - 0.01)
                arrival = max(arrival + 1e-6, time.monotonic() + direction.delay)
                self.loop.call_at(arrival, lambda chunk=chunk: writer.is_closing() or writer.write(chunk))
                await writer.drain()
        await self.wait_for_direction(*pair)
        await asyncio.sleep(max(0, arrival - time.monotonic()) + 0.01)


class PacketNode(Node):
    """Its `address` is that of its proxy. It dials the peers that it learns, and forgets `peers` at the next start."""

    def __init__(self, network, name, site=None, directory=None):
        self.host = f"{network.prefix}.{len(network.nodes) + 2}"
        super().__init__(network.root, name, site)
        self.directory, self.proxy_port = directory or self.directory, allocate_port(self.host)
        self.address = f"{self.host}:{self.proxy_port}"
        network.nodes.append(self)
        network.add_proxy(self)

    def list_network_flags(self):
        return [*super().list_network_flags(f"{self.host}:{self.peer_port}"), "--advertise", self.address]

    def list_peer_flags(self, peers):
        return super().list_peer_flags(peers or [])

    def initialize(self, founder=None):
        arguments = [f"--peer={founder.site}={founder.address}"] if founder else []
        return super().initialize(founder, *arguments, configured_peers_only=False)

    def describe_status(self):
        links = [(peer.get("name"), peer.get("kind")) for peer in self.get_status()["peers"]]
        return f"{super().describe_status()} links={links}"

    def has_key(self, key, view="latest"):
        return self.send_request("GET", f"/v1/kv/{key}?view={view}")[0] == 200


def start_packet_hubs(network, hub_count=1):
    hubs = [PacketNode(network, "hub-0").initialize().start_process().wait_until_ready()]
    for index in range(1, hub_count):
        hubs.append(hub := start_packet_device(network, hubs[0], f"hub-{index}"))
        hubs[0].add_member(hub, "writer", "confirmer")
        wait_until(lambda: hub.get_status()["confirmer_state"] == "current", f"{hub.name} to be current")
    return hubs


def start_packet_device(network, admin, name, site=None, peers=(), role="writer", **options):
    node = PacketNode(network, name, site, **options).initialize(admin)
    admin.add_member(node, role)
    return node.start_process(peers=peers).wait_until_ready()


def run_packet_scenario(scenario):
    """Runs `scenario(network)` on a PacketNetwork without nodes."""
    run_scenario(lambda root: scenario(PacketNetwork(root)))


def put_and_wait(node, key, timeout_ms, value=1):
    """Returns the receipt once it is confirmed, or after `timeout_ms`."""
    operation = {"type": "kv.put", "key": key, "value": value}
    return node.write_operations([operation], wait="confirmed", timeout_ms=timeout_ms)[0]


def write_random_values(node, byte_count):
    """Saves values of 3,000 incompressible bytes, `byte_count` in all, and returns the last key."""
    operations = [
        {"type": "kv.put", "key": f"report-{index}", "value": base64.b64encode(os.urandom(3000)).decode()}
        for index in range(byte_count // 3000)
    ]
    node.write_operations(operations)
    return operations[-1]["key"]
