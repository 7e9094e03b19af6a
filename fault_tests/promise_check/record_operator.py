"""An operator's procedures during a run: the replacement of a device, waivers, and the upgrade."""

import asyncio
import json
import os
import random
import re
import shutil

from fault_tests.harness.signing import encode_varint, sign_first_run
from fault_tests.promise_check.record_load import (
    Connection,
    change_members,
    get_time,
    sleep_while_running,
    write_until_answered,
)
from fault_tests.promise_check.record_sites import STORES, set_sites

WAIVER_ADVICE = re.compile(r"kumo log waive ([0-9a-f]{32}(?: [0-9a-f]{32})*)(?: --keep ([0-9,-]+))?")


def shorten_generations(founder, log_count):
    """Confirms `SetGenerationLogCount(log_count)`, which the library's `change_membership` takes but no route does."""
    entry = encode_varint(0) + bytes([0, 0, 2, 0, 2, 1, 8]) + encode_varint(log_count) + b"\0"
    entry_id, bundle = sign_first_run(founder, bytes(16), entry)
    founder.send_request("POST", "/v1/bundle", bundle)
    if (receipt := founder.get_body(f"/v1/operations/{entry_id}?wait=confirmed")).get("status") != "confirmed":
        raise RuntimeError(f"the change of the generation size is not confirmed: {receipt}")


def list_advised_waivers(statuses):
    """Returns the path and the body of each waiver that `statuses` advise."""
    waivers = set()
    for logs, ranges in WAIVER_ADVICE.findall(json.dumps(statuses)):
        if ranges:
            kept_ranges = [[int(index) for index in text.split("-")] for text in ranges.split(",")]
            waivers.add(("/v1/waivers/ranges", json.dumps({"log": logs, "kept_ranges": kept_ranges})))
        else:
            waivers.add(("/v1/waivers", json.dumps({"logs": logs.split()})))
    return waivers


class AdviceFollower:
    """Acknowledges losses, and runs each waiver that the statuses have advised for `delay_seconds`."""

    def __init__(self, recorder, delay_seconds):
        self.recorder, self.delay_seconds, self.advice_times = recorder, delay_seconds, {}

    async def acknowledge_losses(self, statuses):
        """A node with a reported loss spends no protected stock."""
        for node, status in zip(self.recorder.cluster.nodes, statuses):
            if "acknowledge-loss" in str(status.get("problems")) and not status["own_unconfirmed_count"]:
                connection = Connection(node)
                await connection.send_request("POST", "/v1/storage/acknowledge-loss", timeout=3)
                connection.close_socket()
                self.recorder.save_record(
                    "loss_report", {"end": get_time()}, writer=node.name, problems=status["problems"]
                )

    async def follow_advice(self, statuses):
        await self.acknowledge_losses(statuses)
        self.advice_times = {
            waiver: self.advice_times.get(waiver, get_time()) for waiver in list_advised_waivers(statuses)
        }
        for (path, body), advice_time in self.advice_times.items():
            if get_time() > advice_time + self.delay_seconds:
                connection, request = Connection(self.recorder.cluster.hubs[0]), json.loads(body)
                record, _ = await connection.send_request(
                    "POST", path, body.encode(), "Content-Type: application/json\r\n"
                )
                connection.close_socket()
                self.recorder.save_record(
                    "waiver",
                    {"start": record["start"], "end": record["end"]},
                    advice_time=advice_time,
                    logs=request.get("logs") or [request["log"]],
                    kept_ranges=request.get("kept_ranges"),
                    response_status=record["status"],
                    response_error=record.get("error"),
                )
                self.advice_times[path, body] = get_time()


class Operator:
    def __init__(self, injector):
        self.injector, self.recorder, self.cluster = injector, injector.recorder, injector.cluster

    async def acquire_nodes(self, nodes):
        """Waits until no other fault uses `nodes`, and marks them as busy."""
        while (self.injector.busy_nodes | self.injector.full_nodes).intersection(nodes):
            await asyncio.sleep(0.05)
        self.injector.busy_nodes.update(nodes)

    async def isolate_nodes(self, nodes, group):
        """Lets `nodes` reach only the members of `group`, or ends their isolation if that is None."""
        for node in nodes:
            self.injector.isolation_groups[node] = group
        await self.injector.apply_partition()

    async def remove_member(self, node):
        """Returns whether `node` is no member, or False if the run stops first."""
        while self.recorder.is_running():
            record, parsed = await Connection(random.choice(self.cluster.admins)).send_request(
                "DELETE", f"/v1/members/{node.name}"
            )
            self.recorder.save_record("member", record, marker=None, changes=[[node.name, []]], result=parsed)
            if record["status"] == 200:
                return True
            await asyncio.sleep(0.5)
        return False

    async def replace_device(self, node):
        """Removes an offline device that still writes, and enrols a new key under its name.

        The old key's last writes are uploaded before that, imported from a bundle afterwards, or lost.
        """
        injector, start, fate = self.injector, get_time(), random.choice(("uploaded", "imported", "imported", "lost"))
        await self.isolate_nodes([node], node.name)
        await sleep_while_running(self.recorder, random.uniform(0, 3))
        is_removed = await self.remove_member(node)
        await sleep_while_running(self.recorder, random.uniform(0, 8))
        if fate == "uploaded" or not is_removed:
            await self.isolate_nodes([node], None)
            await sleep_while_running(self.recorder, 4)
        if not is_removed:
            return
        await self.acquire_nodes([node])
        stop_time, status = get_time(), 0
        if fate == "imported" and node.get_process_id():
            status, bundle, _ = await asyncio.to_thread(node.send_raw_request, "GET", "/v1/bundle")
        await injector.run_command("stop", node)
        self.recorder.shared["key_counts"][self.cluster.nodes.index(node)] += 1
        binary = None if injector.is_upgraded(node) else self.recorder.options.upgrade_from
        await asyncio.to_thread(self.cluster.replace_identity, node, binary)
        injector.backups.discard(node)
        shutil.rmtree(self.cluster.root / "backups" / node.name, ignore_errors=True)
        loss_time = get_time()
        await asyncio.sleep(1)  # The clients abandon their retries meanwhile.
        await self.isolate_nodes([node], None)
        if random.random() < 0.5:
            await set_sites(self.recorder, node, random.choice(STORES))
        change = {"name": node.name, "public_key": node.public_key, "roles": ["writer"]}
        while (
            await change_members(self.recorder, random.choice(self.cluster.admins), [change]) != 200
            and self.recorder.is_running()
        ):
            await asyncio.sleep(0.5)
        await injector.run_command("start", node)
        injector.save_fault(
            "replace",
            stop_time,
            [node],
            detail=fate,
            loss_time=loss_time,
            removal_time=start,
            public_key=node.public_key,
        )
        injector.busy_nodes.remove(node)
        if status == 200:
            await sleep_while_running(self.recorder, random.uniform(0, 6))
            hub = random.choice(self.cluster.hubs)
            record, body = await Connection(hub).send_request("POST", "/v1/bundle", bundle)
            injector.save_fault(
                "bundle", record["start"], [node, hub], result=["import", record["status"], body or record["error"]]
            )

    async def run_replacements(self, node):
        while True:
            await sleep_while_running(self.recorder, random.uniform(5, 40) * self.recorder.options.fault_interval)
            if not self.recorder.is_running():
                return
            await self.replace_device(node)

    async def write_markers(self, node, count):
        """Writes `count` values that do not compress, and returns their texts."""
        connection, markers = Connection(node), [os.urandom(16).hex() for _ in range(count)]
        for marker in markers:
            await write_until_answered(
                self.recorder,
                connection,
                [{"type": "kv.put", "key": "marker/0", "value": marker}],
                "",
                self.recorder.generate_key(),
            )
        connection.close_socket()
        return markers

    async def destroy_dependency(self, writer, follower):
        """Wipes `writer`, and deletes the only other copy of its last entries, on which those of `follower` depend."""
        injector = self.injector
        await self.write_markers(writer, 1)
        await asyncio.sleep(2)
        await self.write_markers(follower, 1)
        start = get_time()
        await injector.run_command("stop", writer, follower)
        shutil.rmtree(writer.directory / "data")
        for path in (follower.directory / "data" / "wal").iterdir():
            path.unlink()
        loss_time = get_time()
        await injector.run_command("start", writer, follower)
        injector.save_fault("wipe", start, [writer], detail="with a dependant", loss_time=loss_time)
        injector.save_fault("damage", start, [follower], detail="delete wal/*", loss_time=loss_time)

    async def destroy_own_write(self, node):
        """Damages both copies of one write of `node`, which later ones follow in its log."""
        marker = (await self.write_markers(node, 3))[1].encode()
        start, data_directory, details = get_time(), node.directory / "data", []
        await self.injector.run_command("stop", node)
        for path in [*(data_directory / "wal").glob("*.wal"), data_directory / "integrity" / "synced-end"]:
            if path.exists() and (offset := path.read_bytes().find(marker)) >= 0:
                with open(path, "r+b") as file:  # noqa: ASYNC230
                    file.seek(offset)
                    file.write(b"!")
                details.append(f"flip {path.relative_to(data_directory)} at {offset}")
        loss_time = get_time()
        await self.injector.run_command("start", node)
        for detail in details or [None]:
            self.injector.save_fault("damage", start, [node], detail=detail, loss_time=loss_time)

    async def run_destructions(self):
        candidates = [
            node for node in self.cluster.devices if node not in self.cluster.admins + self.cluster.replaceable_devices
        ]
        while True:
            await sleep_while_running(self.recorder, random.uniform(8, 35) * self.recorder.options.fault_interval)
            if not self.recorder.is_running():
                return
            node = random.choice(candidates)
            nodes = [node] + [other for other in candidates if other is not node and other.site == node.site][
                : random.choice((0, 1, 1))
            ]
            if not all(map(self.injector.is_upgraded, nodes)):
                continue
            await self.acquire_nodes(nodes)
            await self.isolate_nodes(nodes, node.name)
            await (self.destroy_dependency(*nodes) if len(nodes) == 2 else self.destroy_own_write(node))
            for node in nodes:
                self.recorder.shared["loss_counts"][self.cluster.nodes.index(node)] += 1
            self.injector.busy_nodes.difference_update(nodes)
            await self.isolate_nodes(nodes, None)

    async def follow_advice(self):
        follower = AdviceFollower(self.recorder, 3)
        while self.recorder.is_running():
            await asyncio.sleep(1)
            await follower.follow_advice(await asyncio.gather(*map(self.injector.get_status, self.cluster.nodes)))

    async def request_raise(self):
        connection = Connection(self.cluster.hubs[0])
        old_hubs = [hub.name for hub in self.cluster.hubs if not self.injector.is_upgraded(hub)]
        record, _ = await connection.send_request("POST", "/v1/rules/upgrade")
        connection.close_socket()
        self.recorder.save_record(
            "raise",
            {"start": record["start"], "end": record["end"]},
            old_hubs=old_hubs,
            response_status=record["status"],
            response_error=record.get("error"),
        )
        return record["status"]

    async def run_upgrade(self):
        """Upgrades the hubs and then the devices, one at a time, within 40% of the run. Then it raises the rules."""
        hubs, devices = self.cluster.hubs, self.cluster.devices
        interval = 0.4 * self.recorder.options.seconds / (len(self.cluster.nodes) + 2)
        await sleep_while_running(self.recorder, 2 * interval)
        for node in [hubs[0], *random.sample(hubs[1:], len(hubs) - 1), *random.sample(devices, len(devices))]:
            await self.acquire_nodes([node])
            start = get_time()
            await self.injector.run_command("stop", node)
            await self.injector.run_command("start", node, options=["--node-binary", self.cluster.binary])
            self.injector.upgraded_nodes.add(node)
            self.injector.save_fault("upgrade", start, [node])
            self.injector.busy_nodes.remove(node)
            if node is hubs[0]:
                await self.request_raise()
            await sleep_while_running(self.recorder, interval)
        while self.recorder.is_running() and await self.request_raise() not in (200, 400):
            await asyncio.sleep(1)

    def list_tasks(self):
        options = self.recorder.options
        tasks = [self.run_replacements(node) for node in self.cluster.replaceable_devices]
        tasks += [self.follow_advice()] + ([self.run_destructions()] if "destroy" in options.faults else [])
        return tasks + ([self.run_upgrade()] if options.upgrade_from else [])
