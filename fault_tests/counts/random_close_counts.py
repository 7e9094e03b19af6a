"""Checks rows whose counts, delayed records, typos and corrections are minutes apart against their shelves.

Clerks answer the console's question about the last count truthfully. Options: --seed=N, --count=N, --steps=N.
--control omits the typos.
"""

import json
import random

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import MINUTE_SECONDS, format_time, parse_time
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RECONCILE_SECONDS, RequestError

STEP_SECONDS, MARGIN_SECONDS = 3 * MINUTE_SECONDS, 13 * MINUTE_SECONDS


class Row:
    def __init__(self, fleet, index, generator):
        self.fleet, self.generator, self.item = fleet, generator, f"item-{index}"
        self.shelf_quantity, self.tasks, self.log = 1000, [], []
        self.nodes = generator.choice([fleet.nodes[:1], fleet.nodes[1:2], fleet.nodes, fleet.nodes])
        self.event_count, self.step = generator.randint(3, 7), 0

    def save_operation(self, node, operation):
        fields = {name: value for name, value in operation.items() if name not in ("site", "item", "instance")}
        try:
            receipt = node.write_operation(operation)
        except RequestError as error:
            if error.status != 409:
                raise
            return self.log.append(f"{self.step} {node.name} is refused {fields}: {error}")
        self.log.append(f"{self.step} {node.name} {fields} as {receipt['id'][-8:]}")
        return receipt

    def add_task(self, step_count, task):
        self.tasks.append((self.step + step_count, task))

    def record_movement(self, change, moved_at, has_typo):
        node, generator = self.generator.choice(self.nodes), self.generator
        quantity = generator.choice([4, 10, 30, 300]) if has_typo else abs(change)
        operation = build_stock("receive" if change > 0 else "issue", "north", self.item, quantity)
        operation |= {"completed": True} if change < 0 else {}
        now, row, typed_change = (
            self.fleet.read_time(),
            node.get_form_row("north", self.item),
            quantity * (change // abs(change)),
        )
        if now - moved_at > 9 * MINUTE_SECONDS or generator.random() < 0.15:
            operation["occurred_at"] = format_time(moved_at)
        elif "counted_at" in row:
            counted_at, (minimum, maximum) = parse_time(row["counted_at"]), row.get("included_changes") or (0, 0)
            is_close = counted_at > now - MARGIN_SECONDS and minimum <= typed_change <= maximum
            if is_close or row.get("count_variance") == typed_change:
                operation["before_count"] = ["north"] if moved_at < counted_at else []
        receipt = self.save_operation(node, operation)
        if quantity != abs(change):
            self.add_task(generator.randint(0, 6), lambda: self.correct_typo(node, receipt, change, moved_at))

    def correct_typo(self, node, receipt, change, moved_at):
        if self.generator.random() < 0.6:
            amendment = {"type": "entry.amend", "id": receipt["id"], "item": self.item, "quantity": abs(change)}
            self.save_operation(node, amendment)
        else:
            self.save_operation(node, {"type": "entry.reverse", "id": receipt["id"]})
            self.record_movement(change, moved_at, False)

    def start_event(self):
        generator, now = self.generator, self.fleet.read_time()
        if generator.random() < 0.4:
            node, delay = generator.choice(self.nodes), generator.choice([0, 0, 0, 1, 3, 7])
            self.shelf_quantity -= generator.choice([0, 0, 1])
            count = node.build_count("north", self.item, self.shelf_quantity)
            count |= {"occurred_at": format_time(now)} if delay > 1 else {}
            self.log.append(f"{self.step} shelf is counted: {self.shelf_quantity}")
            # A stale form is refused without a date.
            counts = [count, {**count, "occurred_at": format_time(now)}]
            return self.add_task(delay, lambda: any(self.save_operation(node, count) for count in counts))
        change, has_typo = generator.choice([-30, -10, -10, 10, 30]), not IS_CONTROL and generator.random() < 0.35
        self.shelf_quantity += change
        self.log.append(f"{self.step} shelf changes by {change}")
        self.add_task(generator.choice([0, 0, 1, 2, 2, 6]), lambda: self.record_movement(change, now, has_typo))

    def run_step(self, step, step_count):
        self.step = step
        if step < step_count and self.generator.random() < self.event_count / step_count:
            self.start_event()
        while due_tasks := [task for task in self.tasks if task[0] <= step]:
            self.tasks.remove(due_tasks[0])
            due_tasks[0][1]()


def run_test(fleet):
    generator, hub = random.Random(int(get_option("seed", 1))), fleet.hub
    tablets, step_count = [fleet.add_device(name) for name in ("A", "B")], int(get_option("steps", 14))
    rows = [Row(fleet, index, random.Random(generator.random())) for index in range(int(get_option("count", 1000)))]
    hub.write_operations([build_stock("receive", "north", row.item, row.shelf_quantity) for row in rows])
    fleet.connect(*tablets, idle_seconds=0)
    for step in range(step_count + 13):
        fleet.disconnect(*tablets)
        fleet.advance_time(STEP_SECONDS)
        for row in rows:
            row.run_step(step, step_count)
        linked = [tablet for tablet in tablets if generator.random() < 0.3]
        fleet.connect(*linked, idle_seconds=RECONCILE_SECONDS if generator.random() < 0.15 else 0)
        print(f"{step}:{''.join(tablet.name for tablet in linked)}", end=" ")
    fleet.connect(*tablets, idle_seconds=RECONCILE_SECONDS)
    stock, conflicts = (
        {row["item"]: row for row in hub.list_items("/v1/stock")},
        json.dumps(hub.list_items("/v1/conflicts")),
    )
    clear_rows = [row for row in rows if not stock[row.item].get("needs_recount") and f'"{row.item}"' not in conflicts]
    wrong_rows = [row for row in clear_rows if stock[row.item]["quantity"] != row.shelf_quantity]
    for row in sorted(wrong_rows, key=lambda row: len(row.log))[:5]:
        print(f"\nthe shelf has {row.shelf_quantity}; the row is {stock[row.item]}", *row.log, sep="\n  ")
    check_condition(not wrong_rows, f"{len(wrong_rows)} of {len(clear_rows)} unflagged rows are wrong")


run_clock_scenario(run_test)
