"""A model of the ledger's rules versions 5 and 6 and of the ordering rule, written from docs/ledger.md and docs/architecture.md.

It covers movements without counts, reservations, tasks and values. record_stock_check.py checks the other operations against physical shelves.
"""

import collections
import functools
import heapq
import struct

XXH3_SECRET = struct.unpack("<4Q", bytes.fromhex("7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248e"))
MASK = 2**64 - 1
MODELLED_TYPES = ("stock.receive", "stock.issue", "stock.move", "stock.adjust", "stock.reserve", "stock.release")
ACKNOWLEDGEMENT_NOTE = "automatic acknowledgement of the protection; it changes no item"
SHARE_REQUEST_NOTE = "automatic request for the shares of these sites; it sets no limit"


class Rejection(Exception):
    pass


@functools.cache
def hash_log_id(log):
    """Returns XXH3-64 of the 16 bytes of `log`."""
    low, high = struct.unpack("<2Q", bytes.fromhex(log))
    low, high = low ^ XXH3_SECRET[0] ^ XXH3_SECRET[1], high ^ XXH3_SECRET[2] ^ XXH3_SECRET[3]
    value = (
        16 + int.from_bytes(low.to_bytes(8, "little"), "big") + high + (low * high & MASK ^ low * high >> 64)
    ) & MASK
    value = (value ^ value >> 37) * 0x165667919E3779F9 & MASK
    return value ^ value >> 32


def compute_stamp(entry):
    return 1 + (hash_log_id(entry["log"]) + entry["index"] & MASK) % (2**21 - 1)


def compute_key_id(public_key):
    return 1 + (int.from_bytes(bytes.fromhex(public_key)[:8], "little") >> 12)


def require_condition(condition, reason):
    if not condition:
        raise Rejection(reason)


def is_modelled_site(site):
    return not site.startswith(("annex", "camp", "store"))


def is_modelled(operation):
    kind = operation["type"]
    if kind == "batch":
        return all(map(is_modelled, operation["operations"]))
    return kind.startswith(("kv.", "task.", "member.")) or (
        kind in MODELLED_TYPES
        and is_modelled_site(operation.get("site") or operation.get("from", ""))
        and not operation.get("reservation", "").startswith("share-")
    )


def get_client_note(operation):
    """Returns the note that identifies a line of a recorded request, or None for an automatic entry."""
    note = operation.get("note", "")
    return note if "/" in note else None


class Ledger:
    def __init__(self, members):
        self.tables, self.undo_log, self.members, self.card = collections.defaultdict(dict), [], members, []
        self.keys, self.rules_version = {}, 7

    def find_site_limit(self, member):
        """Returns the sites of the last limit that binds the present key of `member`, or None if it is unlimited."""
        key_id = member in self.keys and compute_key_id(self.keys[member])
        limits = reversed(self.tables["sites"].get(member, ()))
        return next((sites for limited_key_id, sites in limits if limited_key_id in (None, key_id)), None)

    def is_site_allowed(self, writer, site):
        sites = self.find_site_limit(writer)
        return sites is None or site in sites

    def is_covered_issue(self, operation, entry):
        """Whether a guaranteed issue draws only on its writer's reservation. It then needs no right to its site."""
        row = self.tables["reservation"].get(operation.get("reservation"), {})
        return (
            self.rules_version >= 6
            and operation["type"] == "stock.issue"
            and operation.get("observed_guaranteed")
            and entry["writer_outcome"] == "applied"
            and row.get("holder") == entry["writer"]
            and row["quantity"] >= operation["quantity"]
        )

    def put_row(self, table_name, key, value):
        table = self.tables[table_name]
        self.undo_log.append((table, key, table.get(key)))
        if value is None:
            table.pop(key, None)
        else:
            table[key] = value

    def roll_back(self, undo_length, card_length):
        del self.card[card_length:]
        while len(self.undo_log) > undo_length:
            table, key, value = self.undo_log.pop()
            if value is None:
                table.pop(key, None)
            else:
                table[key] = value

    def change_stock(self, site, goods, change, reserved_change=0):
        balance, reserved = self.tables["stock", site].get(goods, (0, 0))
        balance, reserved = balance + change, reserved + reserved_change
        self.put_row(("stock", site), goods, (balance, reserved) if balance or reserved else None)
        if goods[0] == "vaccine" and site == "depot" and change:
            self.card.append(
                [
                    self.position,
                    goods[1],
                    change,
                    balance,
                    sum(row[0] for key, row in self.tables["stock", site].items() if key[0] == "vaccine"),
                ]
            )

    def require_unreserved(self, site, goods, quantity):
        balance, reserved = self.tables["stock", site].get(goods, (0, 0))
        require_condition(quantity <= max(0, balance - reserved), "insufficient_stock")

    def find_instance(self, table_name, operation):
        row = self.tables[table_name].get(operation[table_name])
        return row if row and operation.get("observed_instance", row["identity"]) == row["identity"] else None

    def change_reservation(self, row, change):
        """Adds `change` to the reservation `row`, which ends at 0. A negative one counts as drawn."""
        name, quantity = row["reservation"], row["quantity"] + change
        self.put_row("reservation", name, row | {"quantity": quantity} if quantity else None)
        key = name, row["identity"]
        self.put_row("drawn", key, self.tables["drawn"].get(key, 0) - min(change, 0))

    def repost_reservation(self, operation, site, goods, change):
        """Lets the open reservation that `operation` drew on follow the `change` that a decision has posted at `site`."""
        if self.rules_version < 6 or not {"reservation", "observed_instance"} <= operation.keys():
            return
        row = self.find_instance("reservation", operation)
        if row and (row["site"], row["item"], row["lot"]) == (site, *goods):
            balance, reserved = self.tables["stock", site].get(goods, (0, 0))
            drawn_quantity = self.tables["drawn"].get((row["reservation"], row["identity"]), 0)
            change = max(-row["quantity"], min(change, drawn_quantity, max(0, balance - reserved)))
            self.change_reservation(row, change)
            self.change_stock(site, goods, 0, change)

    def withdraw_stock(self, site, goods, operation, writer):
        quantity, drawn_quantity = operation["quantity"], 0
        is_claim = not operation.get("completed") and not operation.get("observed_guaranteed")
        if "reservation" in operation:
            row = self.find_instance("reservation", operation)
            is_matching = row and (row["site"], row["item"], row["lot"]) == (site, *goods)
            if is_claim:
                require_condition(is_matching, "not_found")
                require_condition(row["holder"] == writer, "not_owner")
                require_condition(quantity <= row["quantity"], "insufficient_stock")
            if is_matching and row["holder"] == writer:
                drawn_quantity = min(quantity, row["quantity"])
                self.change_reservation(row, -drawn_quantity)
        elif is_claim:
            self.require_unreserved(site, goods, quantity)
        self.change_stock(site, goods, -quantity, -drawn_quantity)

    def execute_operation(self, operation, entry):
        goods, writer, values = (operation.get("item"), operation.get("lot", "")), entry["writer"], self.tables
        if operation["type"] in MODELLED_TYPES and not self.is_covered_issue(operation, entry):
            sites = [operation[field] for field in ("site", "from", "to") if field in operation]
            require_condition(all(self.is_site_allowed(writer, site) for site in sites), "site_not_allowed")
        match operation["type"]:
            case "member.set_sites" if operation.get("note") == SHARE_REQUEST_NOTE:
                pass
            case "member.set_sites":
                require_condition("admin" in self.members[writer], "not_owner")
                limit = operation.get("observed_instance") if self.rules_version >= 6 else None, operation.get("sites")
                # Any limit replaces that of the name. Only the limits of other keys remain.
                key_limits = [other for other in values["sites"].get(operation["member"], ()) if other[0] is not None]
                self.put_row("sites", operation["member"], (*key_limits, limit))
            case "stock.receive":
                self.change_stock(operation["site"], goods, operation["quantity"])
            case "kv.put":
                self.put_row(("kv", operation["key"].split("/")[0]), operation["key"], operation["value"])
            case "stock.issue":
                self.withdraw_stock(operation["site"], goods, operation, writer)
            case "kv.delete":
                self.put_row(("kv", operation["key"].split("/")[0]), operation["key"], None)
            case "stock.adjust":
                self.require_unreserved(operation["site"], goods, -operation["delta"])
                self.change_stock(operation["site"], goods, operation["delta"])
            case "stock.move":
                self.withdraw_stock(operation["from"], goods, operation, writer)
                self.change_stock(operation["to"], goods, operation["quantity"])
            case "stock.reserve":
                name = operation["reservation"]
                require_condition(name not in values["reservation"], "already_exists")
                self.require_unreserved(operation["site"], goods, operation["quantity"])
                self.change_stock(operation["site"], goods, 0, operation["quantity"])
                self.put_row(
                    "reservation",
                    name,
                    {
                        "reservation": name,
                        "holder": operation.get("holder", writer),
                        "site": operation["site"],
                        "item": goods[0],
                        "lot": goods[1],
                        "quantity": operation["quantity"],
                        "identity": compute_stamp(entry),
                    },
                )
            case "stock.release":
                require_condition(row := self.find_instance("reservation", operation), "not_found")
                is_admin = "admin" in self.members[writer] and (
                    self.rules_version < 6 or "observed_instance" in operation
                )
                require_condition(row["holder"] == writer or is_admin, "not_owner")
                self.put_row("reservation", operation["reservation"], None)
                self.change_stock(row["site"], (row["item"], row["lot"]), 0, -row["quantity"])
            case "task.create":
                require_condition(operation["task"] not in values["task"], "already_exists")
                self.put_row(
                    "task",
                    operation["task"],
                    {field: operation[field] for field in ("task", "site", "title")}
                    | {"owner": None, "identity": compute_stamp(entry)},
                )
            case "task.claim":
                require_condition(row := self.find_instance("task", operation), "not_found")
                require_condition(row["owner"] is None, "already_claimed")
                self.put_row("task", operation["task"], row | {"owner": writer})
            case "task.release" | "task.handoff" | "task.complete" as kind:
                require_condition(row := self.find_instance("task", operation), "not_found")
                # `observed_counter` marks an admin that saw itself as the owner, or saw no such task.
                is_admin = "admin" in self.members[writer] and not (
                    self.rules_version >= 6 and "observed_counter" in operation
                )
                require_condition(row["owner"] == writer or is_admin, "not_owner")
                self.put_row(
                    "task", operation["task"], None if kind == "task.complete" else row | {"owner": operation.get("to")}
                )
            case "kv.transact":
                for condition in operation["conditions"]:
                    require_condition(
                        values["kv", "hot"].get(condition["key"]) == condition.get("equals"), "condition_failed"
                    )
                for mutation in operation["mutations"]:
                    self.put_row(
                        ("kv", "hot"),
                        mutation["key"],
                        values["kv", "hot"].get(mutation["key"], 0) + mutation["add"]
                        if "add" in mutation
                        else mutation["put"],
                    )
            case "batch":
                for inner_operation in operation["operations"]:
                    self.execute_operation(inner_operation, entry)
            case kind:
                raise ValueError(f"the model has no operation of type {kind}")

    def post_correction(self, target, sign=1):
        """Posts the movements of `target` as completed, or with a `sign` of -1 reverses them.

        A group of a removed writer includes the modelled sites.
        """
        for operation in filter(is_modelled, target.get("operations", [target])):
            goods, quantity = (operation.get("item"), operation.get("lot", "")), operation.get("quantity", 0)
            for field, change in {
                "stock.receive": [("site", quantity)],
                "stock.issue": [("site", -quantity)],
                "stock.adjust": [("site", operation.get("delta"))],
                "stock.move": [("from", -quantity), ("to", quantity)],
            }.get(operation["type"], ()):
                self.change_stock(operation[field], goods, sign * change)
                if change < 0:
                    self.repost_reservation(operation, operation[field], goods, sign * change)

    def apply_entry(self, entry, position, reported_reason):
        """Applies `entry` and returns its expected reason. An operation outside the model takes `reported_reason`.

        A retry that the node does not recognize is applied again, so that check_writes reports it once.
        """
        if entry["kind"] != "operation":
            return reported_reason
        operation, mark, reason, self.position = (
            entry["operation"],
            (len(self.undo_log), len(self.card)),
            None,
            position,
        )
        note = get_client_note(operation)
        is_repeated = note in self.tables["request"]
        key = self.keys.get(entry["writer"])
        is_revoked = "writer" not in self.members.get(entry["writer"], ()) or (entry.get("writer_key") or key) != key
        if reported_reason == "waived" or (entry.get("request") or {}).get("type") == "late_copy":
            reason = reported_reason
        elif is_revoked and not (reported_reason == "duplicate" and self.rules_version >= 6):
            reason = "writer_revoked"
        elif reported_reason in ("duplicate", "retry_undecidable"):
            reason = reported_reason if is_repeated or reported_reason != "duplicate" else "any reason but duplicate"
        elif not is_modelled(operation):
            reason = "any reason but " + reported_reason if reported_reason == "writer_revoked" else reported_reason
        else:
            try:
                self.execute_operation(operation, entry)
            except Rejection as rejection:
                self.roll_back(*mark)
                reason = rejection.args[0]
            if (
                reason is None and reported_reason is not None
            ):  # Follow the node, so that one difference is reported once.
                self.roll_back(*mark)
        is_decision = operation["type"].startswith(("conflict.", "entry."))
        is_conflict = (
            reported_reason not in (None, "duplicate")
            and entry["writer_outcome"] == "applied"
            and note
            and not is_decision
            and not (is_repeated and reported_reason == "writer_revoked")
        )
        if is_conflict:
            self.put_row("conflict", entry["id"], reported_reason)
            self.put_row("conflict_operation", entry["id"], operation)
        elif reason is None:
            if is_repeated:
                self.put_row("applied_retry", entry["id"], operation)
            if operation["type"] == "entry.reverse" and operation["id"] in self.tables["applied_retry"]:
                self.post_correction(self.tables["applied_retry"][operation["id"]], -1)
                self.put_row("applied_retry", operation["id"], None)
            for decision in operation.get("operations", [operation]):
                if (
                    decision["type"] in ("conflict.correct", "conflict.resolve", "entry.reverse")
                    and decision["id"] in self.tables["conflict"]
                ):
                    if decision["type"] == "conflict.correct":
                        self.post_correction(self.tables["conflict_operation"][decision["id"]])
                    self.put_row("conflict", decision["id"], None)
        if note and (is_conflict or reported_reason is None):
            self.put_row("request", note, True)
        return reason

    def list_rows(self, route, selector=None):
        """Returns the expected items of `/v1/ROUTE`, for the site or key prefix `selector`."""
        if route in ("stock", "kv"):
            groups = [selector] if selector else sorted(name[1] for name in self.tables if name[0] == route)
            rows = [(group, key, value) for group in groups for key, value in sorted(self.tables[route, group].items())]
            if route == "kv":
                return sorted(({"key": key, "value": value} for _, key, value in rows), key=lambda row: row["key"])
            return [
                {
                    "site": site,
                    "item": item,
                    "lot": lot,
                    "quantity": max(0, balance),
                    "reserved": min(reserved, max(0, balance)),
                }
                | ({"shortfall": -balance} if balance < 0 else {})
                for site, (item, lot), (balance, reserved) in rows
                if balance
            ]
        return [
            {field: value for field, value in row.items() if field != "identity"}
            for _, row in sorted(self.tables[route[:-1]].items())
        ]


def list_dependencies(entry):
    return [(log, length - 1) for log, length in entry["heads"] if length] + (
        [(entry["log"], entry["index"] - 1)] if entry["index"] else []
    )


def order_segment(entries):
    """Returns `entries` in the order of emit_segment: the ready entry with the smallest (timestamp, log id) first."""
    by_id, dependants, missing_counts, ready, result = (
        {(entry["log"], entry["index"]): entry for entry in entries},
        collections.defaultdict(list),
        {},
        [],
        [],
    )
    for entry_id, entry in by_id.items():
        dependencies = [dependency for dependency in list_dependencies(entry) if dependency in by_id]
        missing_counts[entry_id] = len(dependencies)
        for dependency in dependencies:
            dependants[dependency].append(entry_id)
        if not dependencies:
            heapq.heappush(ready, (entry["timestamp_ms"], entry_id))
    while ready:
        entry_id = heapq.heappop(ready)[1]
        result.append(by_id[entry_id])
        for dependant in dependants.pop(entry_id, ()):
            missing_counts[dependant] -= 1
            if not missing_counts[dependant]:
                heapq.heappush(ready, (by_id[dependant]["timestamp_ms"], dependant))
    return result


def order_tail(entries, members):
    """Returns the unconfirmed `entries` in the documented order: segments of present hubs' anchors by weight, then the loose entries."""
    remaining, result = {(entry["log"], entry["index"]): entry for entry in entries}, []

    def list_causal_past(anchor):
        past, stack = {}, [(anchor["log"], anchor["index"])]
        while stack:
            if (entry_id := stack.pop()) in remaining and entry_id not in past:
                past[entry_id] = remaining[entry_id]
                stack += list_dependencies(remaining[entry_id])
        return list(past.values())

    def emit_segment(segment):
        for entry in order_segment([entry for entry in segment if (entry["log"], entry["index"]) in remaining]):
            result.append(remaining.pop((entry["log"], entry["index"])))

    def visit_anchors(candidates):
        for anchor in sorted(
            (
                entry
                for entry in candidates
                if entry["kind"] == "anchor" and "confirmer" in members.get(entry["writer"], ())
            ),
            key=lambda entry: (-entry["weight"], entry["log"], -entry["index"]),
        ):
            if (anchor["log"], anchor["index"]) in remaining:
                past = list_causal_past(anchor)
                visit_anchors(past[1:])
                emit_segment(past)

    visit_anchors(entries)
    emit_segment(entries)
    return result
