"""The fleet of `clients_support`, for the tests of retries after a wipe."""

from fault_tests.harness.clients_support import *


def send_keyed(node, operation, key):
    """Returns the receipt of `operation`, which `node` must accept under `key`."""
    return node.send_request("POST", "/v1/operations", operation, {"Idempotency-Key": key})


def wipe_behind_relay(fleet, tablet):
    """Makes the views forget the keys of `tablet`, and wipes it while it reaches only a relay without that history.

    Returns the relay. `fleet.connect(relay)` lets the tablet reload its keys.
    """
    for index in range(600):
        send_keyed(tablet, {"type": "kv.put", "key": "key", "value": index}, f"later-{index}")
    fleet.connect(tablet, idle_seconds=0)
    tablet.stop_process()
    for _ in range(7):
        fleet.hub.write_lines([{"type": "kv.put", "key": "k", "value": os.urandom(16).hex()} for _ in range(10000)])
    wait_until(lambda: fleet.hub.get_json("/v1/status")["snapshot_length"], "a snapshot on the hub")
    relay = fleet.add_device("relay")
    fleet.disconnect(relay, tablet)
    wipe_offline(tablet, relay)
    return relay


def wipe_offline(tablet, relay):
    """Deletes `data/` of `tablet`, and waits until it has the view of `relay`."""
    tablet.stop_process()
    shutil.rmtree(tablet.directory / "data")
    tablet.start_process("--peer", f"127.0.0.1:{relay.peer_port}")
    wait_until(lambda: tablet.get_json("/v1/digest") == relay.get_json("/v1/digest"), "the view of the relay")
