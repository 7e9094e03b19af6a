"""Checks the audits of record_clerks.py against the physical shelves: stock rows, transit, losses, cards, reports and recalls."""

import bisect
import collections
import itertools

from fault_tests.promise_check import record_labels as labels

INFINITY = float("inf")
REPORT_SIGNS = {"opening": 1, "imported": 1, "received": 1, "issued": -1, "lost": -1, "disposed": -1, "adjusted": 1}


class Shelf:
    """The steps of one shelf in physical order."""

    def __init__(self, steps):
        self.steps = steps
        self.last_positions = list(itertools.accumulate((step["last_position"] for step in steps), max))
        self.first_positions = list(itertools.accumulate((step["first_position"] for step in reversed(steps)), min))[
            ::-1
        ] + [INFINITY]

    def count_recorded_steps(self, length):
        """Returns the number of steps whose entries are below `length`, or None unless those are exactly the first steps."""
        count = bisect.bisect_left(self.last_positions, length)
        return count if self.first_positions[count] >= length else None


def get_balance(row):
    return row.get("quantity", 0) - row.get("shortfall", 0)


class StockChecker:
    def __init__(self, checker):
        self.checker, self.check, self.notes, self.by_kind = checker, checker.check, checker.notes, checker.by_kind
        self.audits = [
            record
            for record in self.by_kind["audit"]
            if None
            not in (record["result"][route] for route in ("stock", "conflicts", "losses", "handoffs", "early_receipts"))
        ]
        replacements, steps = (
            {record["key"]: record["new_key"] for record in self.by_kind["replacement"]},
            collections.defaultdict(list),
        )
        self.steps, self.steps_by_key = sorted(self.by_kind["step"], key=lambda step: step["number"]), {}
        for step in self.steps:
            step["entries"] = [
                entry
                for key in (step["key"], replacements.get(step["key"]))
                for entry in checker.entries_by_key.get(key, ())
            ]
            # A removed device saves an operation as rejected if it has `precheck=false`. That is no record of the step.
            counted_entries = checker.list_effective_entries(step["entries"])
            step["first_position"] = step["last_position"] = (
                counted_entries[0]["position"] if counted_entries else INFINITY
            )
            step["is_repeated"] = len(checker.list_effective_entries(step["entries"])) > 1
            # A refused attempt of a retry is no record, and a destroyed one makes its retry a late record without a date.
            step["is_destroyed"] = (
                step["key"] in checker.destroyed_keys or replacements.get(step["key"]) in checker.destroyed_keys
            )
            self.steps_by_key[step["key"]] = step
            for index, (site, item, quantity, wrong_count) in enumerate(step["shelves"]):
                steps[site, item].append(
                    step | {"quantity": quantity, "wrong_count": wrong_count, "change": step["changes"][index]}
                )
        self.shelves = {shelf: Shelf([step for step in shelf_steps]) for shelf, shelf_steps in steps.items()}
        self.unfixed_shelves = {tuple(shelf) for record in self.by_kind["unfixed"] for shelf in record["shelves"]}

    def explain_difference(self, steps):
        """Returns the label that explains a wrong balance after `steps`, if any."""
        if any(step["is_destroyed"] for step in steps):
            return labels.DESTROYED_WRITE
        if any(step["is_repeated"] for step in steps):
            return labels.FORGOTTEN_KEY
        amendment_periods = {}
        for step in steps:
            for entry in self.checker.list_effective_entries(step["entries"])[:1] if "target_key" in step else ():
                period = self.checker.find_period(entry["position"])

                if amendment_periods.setdefault(step["target_key"], period) + 1 < period:
                    return labels.FORGOTTEN_AMENDMENT

    def explain_balance(self, steps, difference):
        """Under earlier rules, an outdated decision posts nothing. That explains a `difference` of exactly its quantity."""
        differences = {0}
        for decision in self.list_outdated_decisions(steps):
            if decision["position"] < self.checker.raise_length:
                quantities = self.list_decided_quantities(decision)
                differences |= {
                    other + sign * quantity for other in differences for quantity in quantities for sign in (-1, 1)
                }
        return self.explain_difference(steps) or difference in differences and labels.EARLIER_RULES

    def list_decided_quantities(self, decision):
        """Returns the differences between the quantity that `decision` states and each that its target has had."""
        operation = decision["operation"]
        quantities = [target["quantity"] for target in operation.get("observed_operations", ())]
        quantities += [
            entry["operation"]["quantity"]
            for step in self.steps
            if step["action"] == "entry.amend"
            for entry in step["entries"]
            if entry["operation"]["id"] == operation["id"]
        ]
        return {quantity - operation.get("quantity", 0) for quantity in quantities}

    def list_outdated_decisions(self, steps):
        return [
            entry
            for step in steps
            for entry in step["entries"]
            if entry["operation"].get("observed_target_period", INFINITY) + 1
            < self.checker.find_period(entry["position"])
        ]

    def explain_card(self, site, item):
        """A late record that relied on a destroyed count posts nothing, and no line explains that."""
        steps = self.shelves[site, item].steps if (site, item) in self.shelves else ()
        if any(step["action"] == "stock.count" and step["is_destroyed"] for step in steps):
            return labels.DESTROYED_WRITE
        return self.list_outdated_decisions(steps) and labels.OUTDATED_DECISION

    def describe_steps(self, steps):
        return [
            [
                step["action"],
                step["key"],
                step["writer"],
                step["change"],
                step["quantity"],
                step.get("mistake"),
                step.get("is_late"),
                [[entry["position"], entry["reason"]] for entry in step["entries"]],
            ]
            for step in steps[-6:]
        ]

    def check_rows(self, record):
        length, site, result = record["lengths"][0], record["site"], record["result"]
        rows, report = (
            {row["item"]: row for row in result["stock"]},
            {row["item"]: row for row in result["report"] or ()},
        )
        named_items = {goods.get("item") for _, all_goods in result["conflicts"] for goods in all_goods}
        for (shelf_site, item), shelf in self.shelves.items():
            if shelf_site != site or not (count := shelf.count_recorded_steps(length)):
                continue
            steps, row = shelf.steps[:count], rows.get(item, {})
            if steps[-1]["wrong_count"] or (site, item) in self.unfixed_shelves:
                continue
            is_equal, is_flagged = get_balance(row) == steps[-1]["quantity"], bool(row.get("needs_recount"))
            evidence = not is_equal and (
                site,
                item,
                record["node"],
                length,
                row,
                steps[-1]["quantity"],
                self.describe_steps(steps),
            )
            kind = item.rstrip("0123456789")
            self.notes[
                f"compared {kind} rows that are {'equal' if is_equal else 'unequal'} and {'flagged' if is_flagged else 'unflagged'}"
            ] += 1
            self.check(
                "L1 G20 R1",
                "a stock row equals its shelf, or is marked",
                is_equal or is_flagged or item in named_items or row.get("early_receipt_count"),
                evidence,
                lambda: any(step["is_destroyed"] for step in steps) and labels.DESTROYED_WRITE,
            )
            if kind == "plain" and item not in named_items:
                self.check(
                    "L18 L19 H7",
                    "a row that is never counted equals its shelf",
                    is_equal,
                    evidence,
                    lambda: self.explain_balance(steps, get_balance(row) - steps[-1]["quantity"]),
                )
                if result["report"] is not None and is_equal and not report.get(item, {}).get("opening"):
                    expected = {
                        "received": sum(max(0, step["change"]) + step.get("loss", 0) for step in steps),
                        "issued": sum(max(0, -step["change"]) for step in steps),
                        "lost": sum(step.get("loss", 0) for step in steps),
                        "adjusted": 0,
                    }
                    self.check(
                        "H17",
                        "a report's columns equal the physical movements",
                        all(report.get(item, {}).get(column, 0) == value for column, value in expected.items()),
                        (record["node"], length, report.get(item), expected),
                        lambda: self.explain_difference(steps),
                    )
                if item in result["recalls"] and result["recalls"][item][0] and is_equal:
                    outflows = [line for line in result["recalls"][item][1] if line[0] == site]
                    self.check(
                        "H18",
                        "a recall lists the physical outflows",
                        sum(line[2] for line in outflows) == sum(min(0, step["change"]) for step in steps),
                        (site, item, record["node"], length, outflows),
                        lambda: self.explain_difference(steps),
                    )
            elif kind == "plain" and result["recalls"].get(item, [False])[0]:
                self.check(
                    "H18 L19",
                    "a recall lists the physical outflows of open conflicts",
                    sum(line[2] for line in result["recalls"][item][1] if line[0] == site)
                    == sum(min(0, step["change"]) for step in steps),
                    (
                        site,
                        item,
                        record["node"],
                        length,
                        [line for line in result["recalls"][item][1] if line[0] == site and line[3] == "rejected"],
                        self.describe_steps(steps),
                    ),
                    lambda: self.explain_difference(steps),
                )
            if item not in named_items:
                loss = sum(row["quantity"] for row in result["losses"] if row["item"] == item)
                self.check(
                    "L8",
                    "a loss row equals what the shipments lacked",
                    loss == sum(step.get("loss", 0) for step in steps),
                    (site, item, length, loss, self.describe_steps(steps)),
                    lambda: self.explain_difference(steps),
                )

    def check_transit(self, record):
        length, site, result, trips = (
            record["lengths"][0],
            record["site"],
            record["result"],
            collections.defaultdict(list),
        )
        conflict_ids = {entry_id for entry_id, _ in result["conflicts"]}
        for step in self.shipment_steps:
            if site in (step["shipment"]["from"], step["shipment"]["to"]):
                trips[step["shipment"]["shipment"]].append(step)
        listed = {row["handoff"]: row["quantity"] for row in result["handoffs"]} | {
            row["handoff"]: -row["quantity"] for row in result["early_receipts"]
        }
        for name, steps in trips.items():
            if not any(entry["short_id"] in conflict_ids for step in steps for entry in step["entries"]):
                expected = sum(
                    -step["changes"][0] - step.get("loss", 0) for step in steps if step["first_position"] < length
                )
                self.check(
                    "L8 L9",
                    "transit equals the dispatches less the receipts",
                    listed.get(name, 0) == expected,
                    (
                        name,
                        length,
                        listed.get(name),
                        expected,
                        [[entry["position"], entry["reason"]] for step in steps for entry in step["entries"]],
                    ),
                    lambda: self.explain_difference(steps),
                )

    def check_cards(self, record, references):
        result, site, (confirmed_length, length) = record["result"], record["site"], record["lengths"]
        rows, summary = (
            {row["item"]: row for row in result["stock"]},
            (record["node"], record["end"], record["lengths"], site),
        )
        explain_item = lambda item: self.explain_card(site, item)
        if result["report"] is not None:
            report = {row["item"]: row for row in result["report"]}
            for item in rows.keys() | report.keys():
                row = report.get(item, {})
                self.check(
                    "H17",
                    "a report adds up to the stock row",
                    sum(sign * row.get(column, 0) for column, sign in REPORT_SIGNS.items())
                    == row.get("closing", 0)
                    == get_balance(rows.get(item, {})),
                    (summary, row, rows.get(item)),
                )
                self.check(
                    "H17",
                    "a report explains the balance",
                    "unexplained" not in row,
                    (summary, row),
                    lambda: explain_item(item),
                )
        for item, lines in result["cards"].items():
            if lines is not None:
                balances = list(itertools.accumulate(line["change"] for line in lines))
                self.check(
                    "H17",
                    "a card ends at the row's quantity",
                    balances == [line["balance"] for line in lines]
                    and (balances or [0])[-1] == rows.get(item, {}).get("quantity", 0),
                    (summary, item, rows.get(item), lines[-2:]),
                )
                self.check(
                    "H17",
                    "a card explains the balance",
                    all(line["type"] not in ("stock.unexplained", "stock.adjust") for line in lines),
                    (summary, item, [line for line in lines if line["type"] in ("stock.unexplained", "stock.adjust")]),
                    lambda: explain_item(item),
                )
                if result.get("partial_report") is not None and all(
                    line["time"] or line["type"] == "stock.shortfall" for line in lines
                ):
                    row, line_times = (
                        next((row for row in result["partial_report"] if row["item"] == item), {}),
                        {line["id"]: line["time"] for line in reversed(lines)},
                    )
                    changes = [
                        (line_times.get(line.get("reverses") or line.get("amends"), line["time"]), line["change"])
                        for line in lines
                        if line["type"] != "stock.shortfall"
                    ]
                    expected = [sum(change for time, change in changes if time < bound) for bound in result["times"]]
                    self.check(
                        "H17",
                        "a report sums the card's lines by their time",
                        [row.get("opening", 0), row.get("closing", 0)] == expected,
                        (summary, item, result["times"], row, expected),
                        lambda: explain_item(item),
                    )
                final_lines = self.final_cards.get((site, item))
                select_lines = lambda lines: [
                    [
                        line["position"],
                        line["id"],
                        line["type"],
                        line["time"],
                        line["change"] * (line["type"] != "stock.count"),
                    ]
                    for line in lines
                    if line["position"] < confirmed_length
                    and line["id"]
                    and line["type"] not in ("stock.shortfall", "stock.adjust")
                ]
                if final_lines is not None and not any(line["type"] == "stock.carried_forward" for line in lines):
                    got, expected = select_lines(lines), select_lines(final_lines)
                    self.check(
                        "BR2 H17 H18",
                        "the confirmed lines of a card equal the final card's",
                        got == expected,
                        (
                            summary,
                            item,
                            len(got),
                            len(expected),
                            next((pair for pair in zip(got, expected) if pair[0] != pair[1]), None),
                        ),
                    )
        parts = {
            (route,): result[route]
            for route in ("stock", "conflicts", "losses", "handoffs", "early_receipts", "report")
        }
        parts |= {
            ("card", item): lines
            for item, lines in result["cards"].items()
            if lines and lines[0]["type"] != "stock.carried_forward"
        }
        parts |= {("recall", item): recall for item, recall in result["recalls"].items() if recall[0]}
        for name, value in parts.items():
            if value is not None:
                other, other_summary = references.setdefault(
                    (site, name, length if length == confirmed_length else record["heads_hash"]), (value, summary)
                )
                if other is not value:
                    self.check(
                        "BR4 H18",
                        f"equal views give an equal {name[0]}",
                        other == value,
                        other != value
                        and (
                            name,
                            summary,
                            other_summary,
                            next(
                                (
                                    pair
                                    for pair in itertools.zip_longest(
                                        *(part[1] if name[0] == "recall" else part for part in (value, other))
                                    )
                                    if pair[0] != pair[1]
                                ),
                                None,
                            ),
                        ),
                    )

    def run_checks(self):
        self.shipment_steps, references = [step for step in self.steps if "shipment" in step], {}
        self.final_cards = {
            (record["site"], item): lines
            for record in self.audits
            if record["start"] > self.checker.final["convergence_time"] and record["node"].startswith("hub")
            for item, lines in record["result"]["cards"].items()
        }
        for index, record in enumerate(self.audits):
            if record["lengths"][0] == record["lengths"][1]:
                self.check_rows(record)
                if index % 10 == 0 or record["start"] > self.checker.final["convergence_time"]:
                    self.check_transit(record)
            self.check_cards(record, references)

        self.notes["physical steps"], self.notes["shelves"] = len(self.steps), len(self.shelves)
