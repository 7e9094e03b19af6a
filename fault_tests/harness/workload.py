"""Random operations, and comparisons of views."""

VIEW_PATHS = "stock", "reservations", "shipments", "early-receipts", "losses", "tasks", "holds", "lots", "items"


def read_view(node):
    def format_row(row):
        codes = [reason["code"] for reason in row.pop("recount_reasons", [])]
        return " ".join([*(f"{key}={value}" for key, value in row.items() if key != "flagged_by"), *codes])

    return {
        path: {format_row(row) for row in node.list_items(f"/v1/{path}?view=latest", limit=10000)}
        for path in VIEW_PATHS
    }


def compare_views(expected, actual):
    return [
        f"{path}:"
        + "".join(f"\n  {'-' if row in expected[path] else '+'} {row}" for row in sorted(expected[path] ^ actual[path]))
        for path in expected
        if expected[path] != actual[path]
    ]


def list_unflagged_changes(expected, actual):
    """Compares two views, apart from flagged stock rows, reservations and conflicts."""
    get_key = lambda row: row.split(" quantity=")[0]
    flagged_keys = {get_key(row) for row in actual["stock"] if "needs_recount" in row}

    def filter_view(view):
        stock = {row.split(" reserved=")[0] for row in view["stock"] if get_key(row) not in flagged_keys}
        return view | {"stock": stock, "reservations": set(), "conflicts": set()}

    return compare_views(filter_view(expected), filter_view(actual))


class Workload:
    """Writes random operations, and records the receipts of those that a node saves."""

    def __init__(self, generator, items=("rice", "nets", "insulin")):
        self.generator, self.items, self.receipts, self.name_count = generator, items, {}, 0

    def build_operation(self, node, sites, is_admin):
        choice, site = self.generator.choice, self.generator.choice(sites)
        self.name_count += 1
        name, quantity = f"name-{self.name_count}", self.generator.randint(1, 30)
        stock = {"site": site, "item": choice(self.items)}
        list_rows = lambda path: node.list_items(f"/v1/{path}?view=latest&site={site}", limit=10000)
        own_entries = [(key, value[1]) for key, value in self.receipts.items() if value[0] is node]
        movements = [key for key, value in own_entries if value["type"] in ("stock.issue", "stock.receive")]
        line = {"item": stock["item"], "quantity": quantity}
        route = {"from": site, "to": f"{site}-store"}
        kind = self.generator.randrange(18)
        if kind < 3:
            return {"type": "stock.receive", **stock, "quantity": quantity * 3}
        if kind < 5:
            return {"type": "stock.issue", **stock, "quantity": quantity}
        if kind == 5:
            return {"type": "stock.count", **stock, "counted": 60 + quantity}
        if kind == 6:
            return {"type": "stock.reserve", "reservation": name, **stock, "quantity": quantity}
        if kind in (7, 8) and (rows := [row for row in list_rows("reservations") if row["holder"] == node.name]):
            row = choice(rows)
            if kind == 8 and row["reservation"].startswith("name-"):
                return {"type": "stock.release", "reservation": row["reservation"]}
            fields = {field: row[field] for field in ("reservation", "site", "item")}
            return {"type": "stock.issue", **fields, "quantity": max(1, row["quantity"] // 2)}
        if kind == 9:
            return {"type": "handoff.offer", "handoff": name, **route, **line}
        if kind == 10 and (rows := list_rows("handoffs")):
            row = choice(rows)
            return {"type": "handoff.accept", "handoff": row["handoff"], "quantity": row["quantity"] - choice([0, 1])}
        if kind == 11 and movements:
            return {"type": "entry.reverse", "id": choice(movements)}
        if kind == 12 and movements:
            entry_id = choice(movements)
            return {"type": "entry.amend", "id": entry_id, **line, "item": self.receipts[entry_id][1]["item"]}
        if kind == 13:
            return {"type": "task.create", "task": name, "site": site, "title": name}
        if kind == 14 and (rows := list_rows("tasks")):
            row = choice(rows)
            return {"type": "task.complete" if row["owner"] else "task.claim", "task": row["task"]}
        if kind == 15 and (rows := list_rows("losses")):
            return {"type": "loss.acknowledge", "site": rows[0]["site"], "item": rows[0]["item"], "quantity": 1}
        if kind == 16:
            return {"type": "shipment.dispatch", "shipment": name, **route, "lines": [line]}
        if kind == 17 and (rows := list_rows("shipments")):
            row = choice(rows)
            lines = [
                {"item": line["item"], "expected": line["quantity"], "quantity": line["quantity"] - choice([0, 1])}
                for line in row["lines"]
            ]
            fields = {field: row[field] for field in ("shipment", "from", "to")}
            return {"type": "shipment.receive", **fields, "site": row["to"], "lines": lines}
        return {"type": "stock.adjust", **stock, "delta": choice([-2, 5])}

    def write_operation(self, node, operation, wait=None):
        code, body = node.send_operations([operation], wait=wait)
        if code == 200:
            self.receipts[body["items"][0]["id"]] = node, operation, body["items"][0]
        return code, body

    def write_random(self, node, sites, count, wait=None, is_admin=False):
        for _ in range(count):
            self.write_operation(node, self.build_operation(node, sites, is_admin), wait)

    def check_outcomes(self, hub):
        """Returns a violation for each saved write that `hub` has not confirmed, or has rejected despite a guarantee."""
        receipts = {entry_id: hub.find_receipt(entry_id) for entry_id in self.receipts}
        return [
            f"{self.receipts[entry_id][0].name} wrote {self.receipts[entry_id][1]}: {receipt}"
            for entry_id, receipt in receipts.items()
            if receipt.get("status") != "confirmed"
            or (receipt["outcome"] != "applied" and self.receipts[entry_id][2]["guaranteed"])
        ]
