"""Runs the promise check with other upgrade schedules, and leader changes during merges.

Usage: KUMO_BINARY=path/to/kumo python3 -m fault_tests.upgrades.record_mixed_fleet --upgrade-from OLD --schedule=NAME [--kill-leader] [--idle-members] [...]
`--idle-members` enrols 70 unlimited writers that never run, so that devices must request their shares.
The other options and the exit code are those of `promise_check/run_record.py`. The schedules:

- `long-mix`: half of the hubs and devices run each release for 70% of the run.
- `old-truck`: the last camp is offline on the old release until 75% of the run, and then returns before its upgrade.
- `upgraded-truck`: the same, but it is upgraded while it is offline.
- `old-relays`: one device of each camp keeps the old release after the raise, until 80% of the run.
"""

import asyncio
import random
import sys

from fault_tests.harness.signing import generate_public_key

sys.dont_write_bytecode = True

from fault_tests.promise_check import record_load, run_record
from fault_tests.promise_check.record_load import get_time, sleep_while_running
from fault_tests.promise_check.record_operator import Operator

OWN_ARGUMENTS = [text for text in sys.argv if text.startswith(("--schedule=", "--kill-leader", "--idle-members"))]
SCHEDULE = next((text.split("=")[1] for text in OWN_ARGUMENTS if "=" in text), "long-mix")


async def wait_for_fraction(operator, fraction):
    end = operator.injector.start_time + fraction * operator.recorder.options.seconds
    await sleep_while_running(operator.recorder, max(0, end - get_time()))


async def upgrade_nodes(operator, nodes):
    for node in nodes:
        await operator.acquire_nodes([node])
        start = get_time()
        await operator.injector.run_command("stop", node)
        await operator.injector.run_command("start", node, options=["--node-binary", operator.cluster.binary])
        operator.injector.upgraded_nodes.add(node)
        operator.injector.save_fault("upgrade", start, [node])
        operator.injector.busy_nodes.remove(node)
        await sleep_while_running(operator.recorder, 1)


async def raise_rules(operator):
    while operator.recorder.is_running() and await operator.request_raise() not in (200, 400):
        await asyncio.sleep(1)


async def run_upgrade(operator):
    hubs, devices = operator.cluster.hubs, operator.cluster.devices
    if SCHEDULE == "long-mix":
        late_nodes = random.sample(hubs, (len(hubs) + 1) // 2) + random.sample(devices, len(devices) // 2)
    elif SCHEDULE == "old-relays":
        late_nodes = list({device.site: device for device in random.sample(devices, len(devices))}.values())
    else:
        late_nodes = [device for device in devices if device.site == devices[-1].site]
    await wait_for_fraction(operator, 0.08)
    if SCHEDULE.endswith("truck"):
        await operator.isolate_nodes(late_nodes, "old-truck")
    await upgrade_nodes(operator, [node for node in hubs + devices if node not in late_nodes])
    if SCHEDULE != "long-mix":
        await wait_for_fraction(operator, 0.3)
        await raise_rules(operator)
    if SCHEDULE == "upgraded-truck":
        await upgrade_nodes(operator, late_nodes)
    await wait_for_fraction(operator, 0.7 if SCHEDULE == "long-mix" else 0.75)
    if SCHEDULE.endswith("truck"):
        await operator.isolate_nodes(late_nodes, None)
        await wait_for_fraction(operator, 0.85)
    await upgrade_nodes(operator, [node for node in late_nodes if node not in operator.injector.upgraded_nodes])
    await raise_rules(operator)


async def kill_merging_leader(operator):
    """Kills the leader whenever more than 200 of its entries are unconfirmed, at most every 8 s."""
    while operator.recorder.is_running():
        await asyncio.sleep(0.1)
        for hub in operator.cluster.hubs:
            status = await operator.injector.get_status(hub)
            if (
                status.get("leader") == hub.name
                and (status.get("length") or 0) - (status.get("confirmed_length") or 0) > 200
                and hub not in operator.injector.busy_nodes
            ):
                operator.injector.busy_nodes.add(hub)
                start = get_time()
                await operator.injector.run_command("stop", hub)
                await asyncio.sleep(random.uniform(0, 3))
                await operator.injector.run_command("start", hub)
                operator.injector.save_fault("kill", start, [hub])
                operator.injector.busy_nodes.remove(hub)
                await sleep_while_running(operator.recorder, 8)


def add_idle_members(recorder, prepare_members=record_load.prepare_members):
    members = [
        {"name": f"idle-{index}", "public_key": generate_public_key(), "roles": ["writer"]} for index in range(70)
    ]
    status, receipt = recorder.cluster.hubs[0].send_request("POST", "/v1/members", members)
    if status != 200:
        raise RuntimeError(f"the enrolment of the idle members got status {status}: {receipt}")
    prepare_members(recorder)


def main():
    if "--idle-members" in OWN_ARGUMENTS:
        record_load.prepare_members = add_idle_members
    list_tasks = Operator.list_tasks
    Operator.run_upgrade = run_upgrade
    Operator.list_tasks = lambda operator: (
        list_tasks(operator) + ([kill_merging_leader(operator)] if "--kill-leader" in OWN_ARGUMENTS else [])
    )
    parse_known_arguments = run_record.argparse.ArgumentParser.parse_known_args
    run_record.argparse.ArgumentParser.parse_args = lambda parser: parse_known_arguments(parser)[0]
    return run_record.main()


if __name__ == "__main__":
    sys.exit(main())
