"""Adds enrolment by invitation and link delay to the fleet of `rights_support`."""

from fault_tests.harness import rights_support
from fault_tests.harness.rights_support import *


class DelayingProxy(rights_support.Proxy):
    """Holds each chunk for `delay_seconds` before it forwards it."""

    delay_seconds = 0

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(self.delay_seconds)
                if not self.is_open:
                    break
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


rights_support.Proxy = DelayingProxy


def create_invitation(node, name, *sites):
    return node.run_command("invite", "--name", name, *(f"--site={site}" for site in sites)).stdout.strip()


def join_device(fleet, token, directory_name):
    """Returns a running, connected device that has joined with `token`."""
    device = fleet.create_node(directory_name)
    device.run_command("join", token, *device.list_network_flags())
    device.load_identity()
    device.proxy = DelayingProxy(fleet.hub.peer_port)
    (device.directory / "kumo.toml").write_text(
        f'configured_peers_only = true\npeers = ["hub={device.proxy.address}"]\n'
    )
    device.start_process(*device.list_network_flags())
    fleet.connect(device, idle_seconds=0)
    return device
