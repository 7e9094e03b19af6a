"""Clerks who take protected stock from physical shelves, and an admin who moves devices between the stores."""

import asyncio
import collections
import random

from fault_tests.promise_check.record_load import Connection, get_time, sleep_while_running, write_until_answered
from fault_tests.promise_check.record_sites import STORES, set_sites

PROTECTED_ITEM, CONTROL_ITEM = "protected", "unprotected"
SHARE_TIMEOUT_SECONDS = 60


class Stores:
    """The physical shelves. Each has one lot of the protected item, and the same lot of an unprotected control."""

    def __init__(self, recorder):
        self.recorder, self.cluster, self.step_count = recorder, recorder.cluster, 0
        self.lots, self.quantities = {site: [] for site in STORES}, collections.Counter()
        self.pending_counts, self.counted_lots = collections.Counter(), set()

    def save_step(self, action, key, node, site, item, lot, **fields):
        self.step_count += 1
        self.recorder.save_record(
            "shelf",
            {"end": get_time()},
            action=action,
            key=key,
            writer=node.name,
            site=site,
            item=item,
            lot=lot,
            number=self.step_count,
            shelf_quantity=self.quantities[site, item, lot],
            **fields,
        )

    async def write_operation(self, connection, operation, query="", key=None):
        """A later repetition of a destroyed delivery or count would be a late record without a date, so there is none."""
        return await write_until_answered(
            self.recorder,
            connection,
            [operation],
            query,
            key or self.recorder.generate_key(),
            is_repeatable=operation["type"] == "stock.issue",
        )

    async def deliver_lot(self, connection, site, lot, quantity):
        self.pending_counts[lot] += 1
        for item in (PROTECTED_ITEM, CONTROL_ITEM):
            key = self.recorder.generate_key()
            self.quantities[site, item, lot] += quantity
            self.save_step("delivery", key, connection.node, site, item, lot, quantity=quantity)
            operation = {
                "type": "stock.receive",
                "site": site,
                "item": item,
                "lot": lot,
                "quantity": quantity,
                "before_count": [],
            }
            await self.write_operation(connection, operation, "?precheck=false", key)
        self.pending_counts[lot] -= 1

    async def withdraw_goods(self, connection, key, operation, site, item, lot, quantity):
        """Takes `quantity` if the precheck allows `operation`, without looking at the shelf. Returns the receipt if so."""
        status, receipt = await self.write_operation(connection, operation, key=key)
        if status == 200 and receipt["reason"] in (None, "duplicate"):
            shortage = max(0, quantity - self.quantities[site, item, lot])
            self.quantities[site, item, lot] -= quantity - shortage
            self.save_step("withdrawal", key, connection.node, site, item, lot, quantity=quantity, shortage=shortage)
            return receipt
        if item == PROTECTED_ITEM:
            self.save_step("refusal", key, connection.node, site, item, lot)

    async def issue_goods(self, connection, site, item, lot, quantity, decision=None):
        """Returns whether the issue was saved. `decision` amends or reverses it at once."""
        operation = {
            "type": "stock.issue",
            "site": site,
            "item": item,
            "lot": lot,
            "quantity": quantity,
            "before_count": [],
        }
        if random.random() < 0.2:
            operation["completed"] = True
        self.pending_counts[lot] += 1
        receipt = await self.withdraw_goods(
            connection, self.recorder.generate_key(), operation, site, item, lot, quantity
        )
        if receipt and not receipt["reason"] and decision == "entry.amend":
            amendment = {"type": decision, "id": receipt["id"], "item": item, "lot": lot, "quantity": quantity + 3}
            await self.withdraw_goods(connection, self.recorder.generate_key(), amendment, site, item, lot, 3)
        elif receipt and not receipt["reason"] and decision == "entry.reverse":
            key = self.recorder.generate_key()
            self.quantities[site, item, lot] += quantity
            self.save_step("return", key, connection.node, site, item, lot, quantity=quantity)
            await self.write_operation(connection, {"type": decision, "id": receipt["id"]}, key=key)
        self.pending_counts[lot] -= 1
        return bool(receipt)

    async def move_goods(self, connection, site, lot, quantity):
        """Another node may see the move before this client does, so the goods count as arrived until it is refused."""
        destination = random.choice([other for other in STORES if other != site])
        operation = {
            "type": "stock.move",
            "from": site,
            "to": destination,
            "item": PROTECTED_ITEM,
            "lot": lot,
            "quantity": quantity,
            "before_count": [],
        }
        key, shelf = self.recorder.generate_key(), (destination, PROTECTED_ITEM, lot)
        self.pending_counts[lot] += 1
        self.quantities[shelf] += quantity
        if await self.withdraw_goods(connection, key, operation, site, PROTECTED_ITEM, lot, quantity):
            self.save_step("delivery", key, connection.node, *shelf, quantity=quantity)
            self.lots[destination] += [lot] * (lot not in self.lots[destination])
        else:
            self.quantities[shelf] = max(0, self.quantities[shelf] - quantity)
            self.save_step("refusal", key, connection.node, *shelf)
        self.pending_counts[lot] -= 1

    async def empty_share(self, connection, site, lot):
        for quantity in (8, 2, 1):
            while (
                self.recorder.is_running()
                and lot not in self.counted_lots
                and await self.issue_goods(connection, site, PROTECTED_ITEM, lot, quantity)
            ):
                pass

    async def count_lot(self, connection, site, lots, unflagged_probability):
        """Counts one of `lots`, preferably a flagged one. No request for that shelf is pending meanwhile."""
        path = f"/v1/stock?site={site}&item={PROTECTED_ITEM}&instances=true"
        page = (await connection.send_request("GET", path, timeout=3))[1] or {"items": []}
        rows = [
            row
            for row in page["items"]
            if row["lot"] in lots and (row.get("needs_recount") or random.random() < unflagged_probability)
        ]
        if not rows or (lot := random.choice(rows)["lot"]) in self.counted_lots:
            return
        self.counted_lots.add(lot)
        await asyncio.sleep(0.3)
        page = None if self.pending_counts[lot] else (await connection.send_request("GET", path, timeout=3))[1]
        if row := next((row for row in (page or {"items": []})["items"] if row["lot"] == lot), None):
            key = self.recorder.generate_key()
            self.save_step("count", key, connection.node, site, PROTECTED_ITEM, lot)
            operation = {
                "type": "stock.count",
                "site": site,
                "item": PROTECTED_ITEM,
                "lot": lot,
                "counted": self.quantities[site, PROTECTED_ITEM, lot],
                "instance": row["instance"],
            }
            await self.write_operation(connection, operation, key=key)
        self.counted_lots.remove(lot)

    async def run_clerk(self, node):
        connection = Connection(node)
        while self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(0, 1 / self.recorder.options.clerk_rate))
            site, draw = self.get_store(node) or random.choice(STORES), random.random()
            if random.random() < 0.15:
                site = random.choice(STORES)
            if not self.lots[site] or not self.recorder.is_running():
                continue
            lot, quantity = random.choice(self.lots[site][-random.choice((1, 3, 8)) :]), random.randint(1, 4)
            if draw < 0.12:
                await self.count_lot(connection, site, self.lots[site][-8:], 0.03)
            elif lot in self.counted_lots:
                continue
            elif draw < 0.13 and self.get_store(node) in (None, site):
                await self.deliver_lot(connection, site, lot, 20)
            elif draw < 0.18:
                await self.move_goods(connection, site, lot, quantity)
            elif draw < 0.4:
                await self.empty_share(connection, site, lot)
            elif draw < 0.6:
                await self.issue_goods(connection, site, CONTROL_ITEM, lot, 3 * quantity)
            else:
                await self.issue_goods(
                    connection,
                    site,
                    PROTECTED_ITEM,
                    lot,
                    quantity,
                    random.choice((None, None, "entry.amend", "entry.reverse")),
                )

    def get_store(self, node):
        """Returns the store to which `node` was last limited, or None."""
        index = self.recorder.shared["store_indexes"][self.cluster.nodes.index(node)]
        return STORES[index] if index >= 0 else None

    def choose_owner(self, site):
        return random.choice([node for node in self.cluster.nodes if self.get_store(node) in (None, site)]).name

    async def run_admin(self):
        """Delivers lots, changes the owners of the stores, holds lots, and moves devices."""
        connection = Connection(self.cluster.hubs[0])
        await self.write_operation(
            connection, {"type": "item.set", "item": PROTECTED_ITEM, "protected": True}, "?wait=confirmed"
        )
        await asyncio.sleep(1)
        while self.recorder.is_running():
            site, name, draw = random.choice(STORES), self.recorder.generate_key(), random.random()
            if draw < 0.5 or not self.lots[site]:
                await self.deliver_lot(connection, site, name, 60)
                self.lots[site].append(name)
            elif draw < 0.7:
                await self.write_operation(
                    connection, {"type": "site.set", "site": site, "escrow_owner": self.choose_owner(site)}
                )
            elif draw < 0.8:
                await self.write_operation(
                    connection,
                    {
                        "type": "lot.hold",
                        "hold": name,
                        "item": PROTECTED_ITEM,
                        "lot": random.choice(self.lots[site][-3:]),
                    },
                )
                await sleep_while_running(self.recorder, random.uniform(0, 3))
                await self.write_operation(connection, {"type": "lot.release", "hold": name})
            elif "move" in self.recorder.options.faults:
                await set_sites(
                    self.recorder, random.choice(self.cluster.limited_devices), random.choice((*STORES, None))
                )
            await sleep_while_running(self.recorder, random.uniform(0.5, 3))

    async def read_site_limits(self, connection):
        """Updates the store of each device. A limit binds one key, so a replaced device may have lost its own."""
        record, page = await connection.send_request("GET", "/v1/site-rights")
        if not page:
            raise RuntimeError(f"GET /v1/site-rights failed: {record}")
        limits = {item["member"]: item["sites"] for item in page["items"]}
        for node_index, node in enumerate(self.cluster.nodes):
            self.recorder.shared["store_indexes"][node_index] = next(
                (index for index, store in enumerate(STORES) if store in limits.get(node.name, ())), -1
            )

    async def probe_shares(self):
        """After the faults, each device that is limited to a store must be able to take a unit of a new lot.

        An owner that has just recovered from a loss flags that lot, so it may need a count first.
        """
        connection, lots = Connection(self.cluster.hubs[0]), {site: self.recorder.generate_key() for site in STORES}
        await self.read_site_limits(connection)
        for site, lot in lots.items():
            await self.write_operation(
                connection, {"type": "site.set", "site": site, "escrow_owner": self.choose_owner(site)}
            )
            await self.deliver_lot(connection, site, lot, 60)

        async def probe_share(node, site):
            node_connection, deadline = Connection(node), get_time() + SHARE_TIMEOUT_SECONDS
            has_share = False
            while not has_share and get_time() < deadline:
                await asyncio.sleep(0.5)
                await self.count_lot(node_connection, site, [lots[site]], 0)
                has_share = lots[site] not in self.counted_lots and await self.issue_goods(
                    node_connection, site, PROTECTED_ITEM, lots[site], 1
                )
            self.recorder.save_record(
                "share", {"end": get_time()}, writer=node.name, site=site, lot=lots[site], has_share=has_share
            )

        await asyncio.gather(
            *(probe_share(node, site) for node in self.cluster.limited_devices if (site := self.get_store(node)))
        )

    def list_tasks(self):
        return [self.run_admin(), *map(self.run_clerk, self.cluster.nodes)]
