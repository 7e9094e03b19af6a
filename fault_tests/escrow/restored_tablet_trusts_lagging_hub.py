"""A tablet that has detected its restore must not spend a protected share again that its confirmed issue has used.

Its regional hub returns from an outage on a link of 1 Mbit/s, and has a quorum before it has the checkpoints.
--trigger=wipe deletes its data instead of restoring it. --control lets that hub catch up before the tablet starts.
"""

import contextlib
import secrets
import shutil
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError, wait_until

SHELF_QUANTITY = 10
LINK_BYTES_PER_SECOND = 125_000


def add_hub(fleet, name, peers):
    """Returns a new hub, which reaches each of `peers` through one of its `proxies`."""
    node = fleet.create_node(name)
    node.proxies = [Proxy(peer.peer_port, is_open=False) for peer in peers]
    node.initialize(fleet.hub, *(f"--peer={peer.name}={proxy.address}" for peer, proxy in zip(peers, node.proxies)))
    for proxy in node.proxies:
        proxy.is_open = True
    node.start_process()
    fleet.hub.run_command("member", "add", node.public_key, "--name", name, "--role=confirmer", "--role=writer")
    wait_until(lambda: node.get_json("/v1/status")["confirmer_state"] == "current", f"the promotion of {name}")
    return node


def get_confirmed_length(node):
    return node.get_json("/v1/status").get("confirmed_length") or 0


def run_test(fleet):
    hub = fleet.hub
    second_hub = add_hub(fleet, "hub-second", [hub])
    regional_hub = add_hub(fleet, "hub-regional", [hub, second_hub])
    tablet = fleet.add_device("tablet", ["north"])
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", SHELF_QUANTITY))
    fleet.connect(tablet)
    wait_until(lambda: get_confirmed_length(regional_hub) >= get_confirmed_length(hub), "the share on the regional hub")
    tablet.stop_process()
    shutil.copytree(tablet.directory, fleet.root / "backup")
    tablet.start_process()

    for proxy in regional_hub.proxies:
        proxy.set_open(False)
    wait_until(
        lambda: not regional_hub.get_json("/v1/status")["quorum"] and hub.get_json("/v1/status")["quorum"], "the outage"
    )
    for batch_index in range(30):
        hub.write_confirmed(
            build_batch(
                *(
                    {"type": "kv.put", "key": f"{batch_index}-{index}", "value": secrets.token_hex(10_000)}
                    for index in range(20)
                )
            )
        )
    print(f"first issue: {tablet.write_confirmed(build_stock('issue', 'north', 'insulin', SHELF_QUANTITY))}")

    tablet.stop_process()
    fleet.disconnect(tablet)
    if get_option("trigger", "restore") == "wipe":
        shutil.rmtree(tablet.directory / "data")
    else:
        shutil.rmtree(tablet.directory)
        shutil.copytree(fleet.root / "backup", tablet.directory)
    tablet.proxy.target_port = regional_hub.peer_port
    for proxy in regional_hub.proxies:
        proxy.bytes_per_second, proxy.is_open = None if IS_CONTROL else LINK_BYTES_PER_SECOND, True
    final_length = get_confirmed_length(hub)
    if IS_CONTROL:
        wait_until(lambda: get_confirmed_length(regional_hub) >= final_length, "the catch-up of the regional hub")
    tablet.proxy.is_open = True
    tablet.start_process()
    start, receipt = time.monotonic(), None
    while not receipt and time.monotonic() - start < 100 and get_confirmed_length(tablet) < final_length:
        with contextlib.suppress(RequestError):
            receipt = tablet.write_operation(build_stock("issue", "north", "insulin", SHELF_QUANTITY))
        time.sleep(0.2)
    print(
        f"after {time.monotonic() - start:.0f} s, the regional hub has quorum={regional_hub.get_json('/v1/status')['quorum']} "
        f"and {get_confirmed_length(regional_hub)} of {final_length} confirmed entries"
    )
    for proxy in regional_hub.proxies:
        proxy.bytes_per_second = None
    fleet.connect(tablet, idle_seconds=0)
    print(f"merged row: {hub.get_stock_row('north', 'insulin')}")
    check_condition(not receipt, f"second issue of the same {SHELF_QUANTITY} units: {receipt}")


run_fleet_scenario(run_test)
