"""Checks a record of run_record.py against the promises.

Usage: record_check.py DIRECTORY [--self-test]. `--self-test` corrupts the record in many ways, and requires a new violation for each.
A violation is labelled NEW, or with the known issue or documented limit of record_labels.py that explains it.
"""

import bisect
import collections
import gc
import json
import re
import sys
import zlib
from pathlib import Path

sys.dont_write_bytecode = True
import itertools

from fault_tests.promise_check import record_labels as labels
from fault_tests.promise_check.record_escrow_check import EscrowChecker
from fault_tests.promise_check.record_model import (
    ACKNOWLEDGEMENT_NOTE,
    SHARE_REQUEST_NOTE,
    Ledger,
    get_client_note,
    is_modelled_site,
    list_dependencies,
    order_segment,
    order_tail,
)
from fault_tests.promise_check.record_stock_check import StockChecker

encode_canonical = json.JSONEncoder(sort_keys=True, separators=(",", ":")).encode

# The checks that an overloaded machine can fail.
TIMING_CHECKS = (
    "a read or write on a running node takes",
    "wait=confirmed ends within",
    "no_quorum takes at most",
    "a view trails",
    "a node that has run for 3 s",
    "a member that has been cut off",
    "a node that has lacked a majority",
    "a write that is unconfirmed for 20 s",
)
LOSS_FAULTS = ("wipe", "restore", "damage", "replace")
PROCESS_FAULTS = ("kill", "terminate", "pause", "reboot", "backup", "crash", "upgrade", *LOSS_FAULTS)


def shorten_id(entry_id):
    return entry_id[:10] + entry_id[32:]


def remove_recorded_fields(operation):
    return {
        field: [remove_recorded_fields(inner) for inner in value] if field == "operations" else value
        for field, value in operation.items()
        if not field.startswith("observed_") and field != "instance"
    }


def get_requested_operation(operation):
    """A node saves the `conflict.correct` of one part of a delivery in a batch, after amendments of what the parts expected."""
    *amendments, correction = operation.get("operations") or [operation]
    is_expanded = (
        amendments
        and correction["type"] == "conflict.correct"
        and get_client_note(correction)
        and all(
            inner["type"] == "entry.amend" and "expected" in inner and not {"quantity", "note"} & inner.keys()
            for inner in amendments
        )
    )
    return correction if is_expanded else operation


def remove_reason_messages(rows):
    """Releases word one recount reason differently, so only its code is comparable during an upgrade."""
    for row in rows:
        for reason in row.get("recount_reasons", ()):
            reason.pop("message", None)


def load_record(directory):
    records = [
        json.loads(line) for path in directory.glob("record-*.jsonl") for line in path.read_text().split("\n")[:-1]
    ]
    records.sort(key=lambda record: record["end"])
    return {
        "records": records,
        "history": [entry for line in open(directory / "history.jsonl") for entry in json.loads(line)],
        "lists": json.loads((directory / "lists.json").read_text()),
        "final": json.loads((directory / "final.json").read_text()),
        "logs": {path.stem: path.read_text(errors="replace") for path in (directory / "logs").glob("*.log")},
    }


class Checker:
    def __init__(self, data):
        self.records, self.history, self.lists, self.final, self.logs = (
            data[name] for name in ("records", "history", "lists", "final", "logs")
        )
        self.check_counts, self.violations, self.notes = (
            collections.Counter(),
            collections.defaultdict(list),
            collections.Counter(),
        )
        self.by_kind, self.by_node, self.node_faults = (collections.defaultdict(list) for _ in range(3))
        for record in self.records:
            if record["kind"] == "status" and record["status"] == 200 and record["result"]["state"] != "ready":
                record.pop("lengths", None)  # A node without a view reports lengths of 0.
            if record["kind"] in ("rows", "annex") and self.final["options"]["upgrade_from"]:
                remove_reason_messages(record["result"] or ())
            self.by_kind[record["kind"]].append(record)
            if "node" in record:
                self.by_node[record["node"]].append(record)
            elif record.get("fault") in (*PROCESS_FAULTS, "full"):
                for node in record["nodes"]:
                    self.node_faults[node].append(record)
        for entry in self.history:
            if entry["kind"] == "operation" and (note := get_requested_operation(entry["operation"]).get("note")):
                entry["operation"].setdefault("note", note)
            entry["short_id"], entry["writer"] = (
                shorten_id(entry["id"]),
                self.final["keys"].get(entry["writer"], entry["writer"]),
            )
        self.by_id = {entry["short_id"]: entry for entry in self.history}
        self.log_writers = {
            receipt[0][:10]: record["node"]
            for record in self.by_kind["write"]
            for receipt in (record["receipts"] or ())[:1]
        }
        self.partitions = [fault for fault in self.by_kind["fault"] if "sides" in fault]
        self.one_way_partitions = [fault for fault in self.by_kind["fault"] if fault["fault"] == "one_way"]
        self.hubs = [name for name in self.final["nodes"] if name.startswith("hub")]
        self.waivers = [
            record
            for record in self.by_kind["waiver"]
            if not 400 <= record["response_status"] < 500 or "is confirmed" in str(record["response_error"])
        ]
        # The time by which each node had the newest rules, and that of each node's upgrade.
        self.raise_time = max(
            (
                record["end"]
                for record in self.by_kind["status"]
                if (record["result"] or {}).get("rules_version") == 5 and "lengths" in record
            ),
            default=0,
        )
        self.upgrade_times = {
            fault["nodes"][0]: fault["end"] for fault in self.by_kind["fault"] if fault["fault"] == "upgrade"
        }

    def check(self, promise, description, condition, evidence=None, explain=None):
        """Counts one check. `explain` is a function that returns the label that explains a failure, if any."""
        if description.startswith(TIMING_CHECKS) and self.final["options"].get("no_timing_checks"):
            return True
        self.check_counts[promise, description] += 1
        if not condition:
            self.violations[promise, description, (explain and explain()) or labels.NEW].append(evidence)
        return condition

    def find_period_at(self, node, time, select=max):
        """Returns the newest period that `node` had shown by `time`, or with `min` the oldest that it showed from then on."""
        lengths = [
            record["lengths"][0]
            for record in self.by_node[node]
            if "lengths" in record and (record["end"] <= time) == (select is max)
        ]
        return self.find_period(select(lengths, default=0))

    def is_upgraded(self, node, time):
        return not self.final["options"]["upgrade_from"] or self.upgrade_times.get(node, float("inf")) <= time

    def find_period(self, position):
        return bisect.bisect_right(self.period_starts, position)

    def list_effective_entries(self, entries):
        """Returns the entries that are applied, or that became a conflict."""
        effective_entries = []
        for entry in entries:
            if entry["reason"] is None or (
                entry["writer_outcome"] == "applied"
                and entry["reason"] != "duplicate"
                and not entry["operation"]["type"].startswith(("entry.", "conflict."))
                and not (entry["reason"] == "writer_revoked" and effective_entries)
            ):
                effective_entries.append(entry)
        return effective_entries

    def is_destroyed(self, entry_id):
        """Whether the order lacks `entry_id`, or has its placeholder. That of a revoked writer has no reason `waived`."""
        entry = self.by_id.get(entry_id)
        return not entry or entry["reason"] == "waived" or entry.get("request") == {"type": "placeholder"}

    def has_fault(self, node, start, end, faults=PROCESS_FAULTS):
        return any(
            fault["fault"] in faults and fault["start"] <= end and start <= fault["end"]
            for fault in self.node_faults[node]
        )

    def has_lost_data(self, node, start, end=float("inf"), directories="wal"):
        """Whether `node` was wiped, restored, or damaged in one of `directories` (a regular expression) between `start` and `end`."""
        return any(
            fault["fault"] in LOSS_FAULTS
            and fault["start"] <= end
            and start <= fault["loss_time"]
            and (fault["fault"] != "damage" or re.match(rf"\w+ ({directories})[/ ]", fault["detail"] or ""))
            for fault in self.node_faults[node]
        )

    def has_lost_own_writes(self, node, start, end=float("inf")):
        """Whether a fault between `start` and `end` hit both copies of the unconfirmed writes and keys of `node`."""
        return all(self.has_lost_data(node, start, end, directory) for directory in ("wal", "integrity"))

    def check_history(self):
        history, checkpoints, log_lengths = self.history, self.lists["checkpoints"], collections.Counter()
        self.check("BR1 G2", "no id appears twice in the order", len(self.by_id) == len(history))
        self.checkpoint_ends = [0] + [checkpoint["confirmed_length"] for checkpoint in checkpoints]
        self.period_starts = [
            self.checkpoint_ends[count]
            for count in self.lists["periods"]["history"]["starts"]
            if count < len(self.checkpoint_ends)
        ]
        self.notes["period starts"] = len(self.period_starts)
        if log_count := self.final["options"].get("generation_logs"):
            self.notes["generations of logs"] = len({entry["log"] for entry in history}) // log_count
        waived_logs = {log for waiver in self.waivers for log in waiver["logs"]}
        for position, entry in enumerate(history):
            self.check(
                "BR1 H10",
                "positions and log indexes have no gap",
                (entry["position"], entry["index"]) == (position, log_lengths[entry["log"]]),
                entry,
            )
            self.check(
                "BR3 BR8 G7",
                "an entry follows its heads and checkpoints",
                self.checkpoint_ends[entry["checkpoint_count"]] <= position
                and all(log_lengths[log] >= length for log, length in entry["heads"]),
                entry,
                lambda: any(log in waived_logs for log, _ in entry["heads"]) and labels.WAIVER,
            )
            log_lengths[entry["log"]] += 1
        position, log_lengths = 0, collections.Counter()
        for checkpoint in checkpoints:
            if checkpoint["confirmed_length"] > len(history):
                break
            for cut in checkpoint["cuts"]:
                segment = history[position : position + sum(length - log_lengths[log] for log, length in cut.items())]
                self.check(
                    "BR8 G27 H10",
                    "a confirmed segment has its cut's entries in (timestamp, log id) order",
                    all(entry["index"] < cut.get(entry["log"], 0) for entry in segment)
                    and order_segment(segment) == segment,
                    checkpoint,
                )
                position += len(segment)
                dict.update(log_lengths, cut)
            self.check(
                "H10",
                "a checkpoint's cuts add up to its confirmed length",
                position == checkpoint["confirmed_length"],
                checkpoint,
            )

    def check_rows(self, ledger, promise, description, path, items, record):
        route, selector = re.match(r"/v1/(\w+)\??(?:(?:site|prefix)=(\w+))?", path).groups()
        # The model has no recount flags. check_reads and check_lists compare them between nodes.
        expected, items = (
            ledger.list_rows(route, selector),
            [
                {
                    field: value
                    for field, value in item.items()
                    if field not in ("needs_recount", "recount_reasons", "flagged_by")
                }
                for item in items
                if is_modelled_site(item.get("site", ""))
                and not (item.get("needs_recount") and item["quantity"] == item.get("shortfall", 0) == 0)
            ],
        )
        if route == "stock":
            items = [item | {"reserved": min(item["reserved"], item["quantity"])} for item in items]
        elif route == "reservations":
            items = [{field: value for field, value in item.items() if field != "shortfall"} for item in items]

        if not self.check(promise, description, items == expected, evidence := {}):
            evidence |= {field: record.get(field) for field in ("node", "end", "lengths")} | {
                "path": path,
                "got": [item for item in items if item not in expected][:3],
                "expected": [item for item in expected if item not in items][:3],
            }

    def check_tail(self, ledger, record):
        entries, summary = (
            [self.by_id.get(entry_id) for _, entry_id, _ in record["result"]],
            {field: record[field] for field in ("node", "end", "lengths")},
        )
        if None in entries:
            self.notes["tails skipped because they have an entry that was never confirmed"] += 1
            return
        members = ledger.members
        confirmed_length, tail_ids = record["lengths"][0], {(entry["log"], entry["index"]) for entry in entries}
        explain_by_damage = lambda: (
            self.has_fault(record["node"], 0, record["end"], ["damage"]) and labels.LOST_DEPENDENCY
        )
        self.check(
            "BR1 G2",
            "a tail repeats no entry",
            len(tail_ids) == len(entries) and all(entry["position"] >= confirmed_length for entry in entries),
            summary,
        )
        is_closed = self.check(
            "BR3 G7",
            "a tail has the dependencies of its entries",
            all(
                dependency in tail_ids
                or self.by_id.get(f"{dependency[0][:10]}:{dependency[1]}", entry)["position"] < confirmed_length
                for entry in entries
                for dependency in list_dependencies(entry)
            )
            and all(self.checkpoint_ends[entry["checkpoint_count"]] <= confirmed_length for entry in entries),
            summary,
            explain_by_damage,
        )
        if is_closed:
            self.check(
                "BR4 BR8 G27 G28",
                "a tail is in the order of the documented rule",
                order_tail(entries, ledger.members) == entries,
                summary,
            )
        mark, is_removed = (len(ledger.undo_log), len(ledger.card)), self.is_removed(record["node"], record["end"])
        for entry, (position, _, reason) in zip(entries, record["result"]):
            ledger.members = members
            # P4: a removed device gets no checkpoints, so a hub tells it which of its own entries are rejected.
            if (
                is_removed
                and entry["writer"] == record["node"]
                and reason
                and reason in ("writer_revoked", entry["reason"])
            ):
                reason = "writer_revoked"
                self.notes["own entries that a removed device shows as rejected"] += 1
                ledger.members = {name: roles for name, roles in members.items() if name != record["node"]}
            self.check_outcome(
                "BR4 G9 L1",
                "a tentative outcome equals the model's",
                ledger.apply_entry(entry, position, reason),
                reason,
                entry,
                summary,
            )
        for path, items in record["rows"].items():
            self.check_rows(ledger, "BR4 G9 G29 H6", "rows of the latest view equal the model's", path, items, record)
        ledger.roll_back(*mark)
        ledger.members = members

    def is_removed(self, node, time):
        """Whether a removal of `node` was requested before `time`, and not reversed more than 60 s before it."""
        return self.has_lost_role(node, time, includes_demotion=False)

    def has_lost_role(self, node, time, includes_demotion=True):
        changes = [
            (record, "writer" in roles if includes_demotion else bool(roles))
            for record in self.by_kind["member"]
            if record["start"] < time
            for name, roles in record["changes"]
            if name == node
        ]
        readmission_time = max(
            (
                record["end"]
                for record, has_role in changes
                if has_role and record["status"] == 200 and record["end"] < time - 60
            ),
            default=0,
        )
        return any(not has_role and record["start"] > readmission_time for record, has_role in changes)

    def check_outcome(self, promise, description, expected, reason, entry, summary=None):
        self.check(
            promise,
            description,
            expected == reason,
            (expected, reason, summary, entry),
            lambda: (
                summary
                and self.is_removed(summary["node"], summary["end"])
                and reason == entry["reason"]
                and labels.REMOVED_VIEW
            ),
        )

    def check_rights(self, ledger, entry):
        """Checks keys and site limits, also for the movements that the model does not execute."""
        operation, writer = entry.get("operation") or {}, entry["writer"]
        if entry["kind"] == "operation" and entry.get("writer_key") not in (None, ledger.keys.get(writer)):
            self.check(
                "G24",
                "an entry of a replaced key is rejected",
                entry["reason"] in ("writer_revoked", "waived", "duplicate"),
                entry,
            )
        if ledger.find_site_limit(writer) is not None and operation.get("type") in (
            "stock.receive",
            "stock.issue",
            "stock.move",
            "stock.count",
        ):
            is_allowed = all(
                ledger.is_site_allowed(writer, operation[field])
                for field in ("site", "from", "to")
                if field in operation
            )
            self.notes["entries of limited members outside their sites"] += not is_allowed
            self.check(
                "L12",
                "a limited member changes only the stock of its sites",
                entry["reason"] != "site_not_allowed"
                if is_allowed
                else entry["reason"] or operation.get("observed_guaranteed") and operation["type"] == "stock.issue",
                entry,
            )

    def replay_history(self):
        members = {hub: ["admin"] * (hub == "hub-00") + ["confirmer", "writer"] for hub in self.hubs}
        ledger, pending_changes, checkpoint_ends, reads = (
            Ledger(members),
            [],
            set(self.checkpoint_ends),
            collections.defaultdict(list),
        )
        self.membership_history = [(0, dict(members))]
        ledger.rules_version = 5 if self.final["options"]["upgrade_from"] else 7
        self.raise_length = float("inf") if self.final["options"]["upgrade_from"] else 0
        for record in self.by_kind["rows"] + self.by_kind["tail"] + self.by_kind["members"]:
            if "lengths" in record and (record["kind"] != "rows" or record["lengths"][0] == record["lengths"][1]):
                reads[record["lengths"][0]].append(record)
        for length, entry in enumerate(self.history, 1):
            self.check_outcome(
                "L1 L4 L9 L10 L13 L16 L17 L19 L26 G4",
                "a confirmed outcome equals the model's",
                ledger.apply_entry(entry, length - 1, entry["reason"]),
                entry["reason"],
                entry,
            )
            ledger.undo_log.clear()
            self.check_rights(ledger, entry)
            if entry["kind"] == "membership" and entry["reason"] is None:
                pending_changes += entry["operation"]["changes"]
            if pending_changes and length in checkpoint_ends:
                for change in pending_changes:
                    members.pop(change.get("name"), None)
                    if change["type"] == "member.put":
                        members[change["name"]], ledger.keys[change["name"]] = change["roles"], change["public_key"]
                    elif change["type"] == "rules.set":
                        ledger.rules_version, self.raise_length = change["version"], min(self.raise_length, length)
                pending_changes = []
                self.membership_history.append((length, dict(members)))
            for record in reads.get(length, ()):
                if record["kind"] == "tail":
                    self.check_tail(ledger, record)
                elif record["kind"] == "members":
                    self.check(
                        "BR9", "the member list equals the confirmed changes", record["result"] == members, record
                    )
                else:
                    self.check_rows(
                        ledger,
                        "BR2 G5 H8 L29",
                        "rows of a confirmed view equal the model's",
                        record["path"],
                        record["result"],
                        record,
                    )
        self.temporary_hubs = {
            hub
            for hub in self.hubs
            for _, members in self.membership_history
            if "confirmer" not in members.get(hub, ())
        }
        if self.final["converged"]:
            for route in ("stock", "kv", "tasks", "reservations"):
                self.check_rows(
                    ledger, "BR6 H8", "the final lists equal the model's", "/v1/" + route, self.lists[route], {}
                )
            site_rights = {item["member"]: sorted(item["sites"]) for item in self.lists["site-rights"]}
            self.check(
                "L12",
                "the final site limits equal the model's",
                site_rights
                == {
                    name: sorted(sites)
                    for name in ledger.tables["sites"]
                    if (sites := ledger.find_site_limit(name)) is not None
                },
                site_rights,
            )
            conflicts = {
                item["id"]: item["reason"] for item in self.lists["conflicts"] if get_client_note(item["operation"])
            }
            self.check(
                "L18",
                "no automatic entry is a conflict",
                len(conflicts) == len(self.lists["conflicts"]),
                [item for item in self.lists["conflicts"] if item["id"] not in conflicts],
            )
            self.check(
                "L20 L22",
                "the final conflicts equal the model's",
                conflicts == ledger.tables["conflict"],
                list(conflicts.items() ^ ledger.tables["conflict"].items())[:5],
            )
            for site, item in (("depot", "vaccine"), ("annex0", "nets")):
                card, balance = (
                    self.lists[f"stock-card?site={site}&item={item}"],
                    sum(row["quantity"] for row in self.lists["stock"] if (row["site"], row["item"]) == (site, item)),
                )
                self.check(
                    "L28",
                    "a stock card adds up to the stock row",
                    sum(line["change"] for line in card) == balance == (card[-1]["balance"] if card else 0),
                    (site, balance, card[-1:]),
                )
        for record in self.by_kind["card"]:
            if record["status"] == 200:
                end = (
                    record["lengths"][0]
                    if record["next"] is None
                    else min(record["lengths"][0], record["result"][-1][0] if record["result"] else 0)
                )
                got, expected = (
                    [line for line in lines if line[0] < end and line[2]] for lines in (record["result"], ledger.card)
                )
                self.check(
                    "L28",
                    "a stock card equals the model's",
                    got == expected,
                    (
                        record | {"result": len(got)},
                        len(expected),
                        next((pair for pair in zip(got, expected) if pair[0] != pair[1]), None),
                    ),
                )

    def is_permanent_hub(self, node):
        return node not in self.temporary_hubs and node in self.hubs

    def check_confirmed_item(self, promise, description, item, evidence, explain=None):
        position, entry_id, reason = item
        if position < len(self.history) or self.final["converged"] and evidence["end"] < self.final["convergence_time"]:
            entry = self.history[position] if position < len(self.history) else {}
            self.check(
                promise,
                description,
                (entry.get("short_id"), entry.get("reason")) == (entry_id, reason),
                (item, entry.get("short_id"), entry.get("reason"), evidence),
                explain,
            )

    def check_receipt(self, receipt, record):
        entry_id, position, is_confirmed, reason, is_guaranteed = receipt
        self.check(
            "H3",
            "a receipt's status agrees with its lengths",
            is_confirmed == (position < record["lengths"][0]) and position < record["lengths"][1],
            record,
            lambda: self.is_removed(record["node"], record["end"]) and labels.REMOVED_VIEW,
        )
        if is_confirmed:
            self.check_confirmed_item(
                "BR2 G5 H3", "a confirmed receipt equals the final order", (position, entry_id, reason), record
            )
        if is_guaranteed and (entry := self.by_id.get(entry_id)):
            self.check(
                "G16 L11",
                "a guaranteed entry is applied",
                entry["reason"] in (None, "duplicate"),
                (receipt, entry, record),
                lambda: (
                    self.explain_lost_site(entry, [entry["operation"].get("site")])
                    if entry["reason"] == "site_not_allowed"
                    else {"waived": labels.WAIVER, "writer_revoked": labels.REVOKED_ISSUE}.get(entry["reason"])
                ),
            )

    def list_unseen_operations(self, entry, kind):
        """Returns the applied operations of type `kind` that precede `entry`, and that its writer lacked as confirmed."""
        return [
            other["operation"]
            for other in self.history[self.checkpoint_ends[entry["checkpoint_count"]] : entry["position"]]
            if other["kind"] == "operation" and other["operation"]["type"] == kind and other["reason"] is None
        ]

    def has_missed_release(self, entry):
        """Whether a release that the writer of the issue `entry` lacked as confirmed ended the reservation that it drew on."""
        issue = entry["operation"]
        share_names = {
            operation["reservation"]
            for other in self.history[: entry["position"]]
            if other["kind"] == "operation"
            and (operation := other["operation"])["type"] == "stock.reserve"
            and operation.get("holder") == entry["writer"]
            and all(operation.get(field) == issue.get(field) for field in ("site", "item", "lot"))
        }
        names = {issue["reservation"]} if "reservation" in issue else share_names
        return any(
            release["reservation"] in names for release in self.list_unseen_operations(entry, "stock.release")
        ) or any(
            "reservation" not in issue
            and release["holder"] == entry["writer"]
            and all(release.get(field) == issue.get(field) for field in ("site", "item", "lot"))
            for release in self.list_unseen_operations(entry, "escrow.return")
        )

    def explain_lost_site(self, entry, sites):
        """Explains `site_not_allowed` for an outflow that passed the precheck, and that changes the stock of `sites`.

        A guaranteed issue must also have lost its reservation: to a release, or to draws that its node has lost.
        """
        operation, writer = entry["operation"], entry["writer"]
        if not any(
            limit["member"] == writer
            and limit.get("note") != SHARE_REQUEST_NOTE
            and not set(sites) <= set(limit.get("sites") or sites)
            for limit in self.list_unseen_operations(entry, "member.set_sites")
        ):
            return None
        # A positive `observed_counter` marks an escrow owner's issue, whose receipt is not `guaranteed`.
        is_guaranteed = operation.get("observed_guaranteed") and not operation.get("observed_counter")
        if operation["type"] != "stock.issue" or not is_guaranteed:
            return labels.LOST_SITE
        if entry["position"] < self.raise_length:
            return labels.EARLIER_RULES
        return (self.has_missed_release(entry) or self.has_lost_data(writer, 0)) and labels.LOST_SITE

    def explain_repetition(self, entries, first_attempt):
        """A retry that the view cannot recognize is documented to be a conflict, or to flag its rows."""
        if not self.has_lost_data(entries[0]["writer"], first_attempt["start"]):
            return None
        # The node accepted both attempts while the issued key was valid, but the later one was merged after its expiry.
        if (
            first_attempt["is_issued"]
            and len(entries) == 2
            and self.find_period(entries[1]["position"])
            > self.find_period_at(entries[0]["writer"], first_attempt["start"] - 2, min) + 1
            and not entries[1]["operation"]["type"].startswith(("kv.", "task."))
            and self.has_flagged_rows(entries[1])
        ):
            if entries[0]["position"] < self.raise_length:
                return labels.EARLIER_RULES
            is_first_attempt, is_retry = (
                entry["request"]["type"] == expected for entry, expected in zip(entries, ("issued", "issued_earlier"))
            )
            return is_first_attempt and is_retry and labels.LATE_RETRY
        if any(entry["reason"] for entry in entries[1:]):
            return (
                labels.FORGOTTEN_KEY
                if all(entry["reason"] in ("retry_undecidable", "writer_revoked") for entry in entries[1:])
                else None
            )
        if entries[0]["operation"]["type"].startswith(("kv.", "task.")):
            return None
        if self.has_fault(entries[0]["writer"], first_attempt["start"], float("inf"), ["restore"]):
            return labels.REPEATED_RETRY
        return not first_attempt["is_issued"] and labels.FORGOTTEN_KEY

    def has_flagged_rows(self, entry):
        """Whether each row of `entry` finally needs a recount, or has a later count that is applied or corrected."""
        corrected_ids = {
            shorten_id(inner["id"])
            for later in self.history
            if later["kind"] == "operation" and later["reason"] is None
            for inner in later["operation"].get("operations", [later["operation"]])
            if inner["type"] == "conflict.correct"
        }
        rows = {(row["site"], row["item"]) for row in self.lists["stock"] if row.get("needs_recount")}
        rows.update(
            (inner["site"], inner["item"])
            for later in self.history
            if later["position"] > entry["position"] and later["kind"] == "operation"
            if later["reason"] is None or later["short_id"] in corrected_ids
            for inner in later["operation"].get("operations", [later["operation"]])
            if inner["type"] == "stock.count"
        )
        return all(
            (inner[field], inner["item"]) in rows
            for inner in entry["operation"].get("operations", [entry["operation"]])
            for field in ("site", "from", "to")
            if field in inner and "item" in inner
        )

    def explain_refused_retry(self, records, retry):
        """Explains the 422 that `retry` gets from a node which has lost the key, and has then saved another body under it."""
        return (
            retry["status"] == 422
            and any(record["role"] == "mismatch" and record["status"] in (0, 200) for record in records)
            and labels.LOST_KEY
        )

    def explain_rejected_replay(self, receipts):
        """Explains the receipts of entries that their writer rejected as `duplicate`, and earlier rules as `writer_revoked`."""
        entries = [self.by_id[receipt[0]] for receipt in receipts if receipt[0] in self.by_id]
        return (
            all(
                entry.get("request") == {"type": "duplicate"}
                and entry["reason"] in ("duplicate", "writer_revoked")
                and entry["position"] < self.raise_length
                for entry in entries
                if entry["writer_outcome"] != "applied"
            )
            and labels.EARLIER_RULES
        )

    def is_reversed_retry(self, entry, by_note):
        """Whether `entry` reverses a later copy of a line that its writer saved under a client's key before a loss of data."""
        target = self.by_id.get(shorten_id(entry["operation"]["id"]), {})
        note = get_client_note(target.get("operation") or {})
        if not note or target["writer"] != entry["writer"]:
            return False
        key = note.rpartition("/")[0]
        first = next((record for record in self.by_kind["write"] if record["key"] == key), None)
        return (
            first
            and not first["is_issued"]
            and self.has_lost_data(entry["writer"], first["start"])
            and any(
                other["operation"]["note"] == note and other["position"] < target["position"] for other in by_note[key]
            )
        )

    def is_repeated_decision(self, entry):
        """Whether `entry` is the only copy of its writer's rejected decision with the counted attempt for each duplicate."""
        entries = {other["id"]: other for other in self.history}
        original = entries.get(entry["operation"]["note"].rpartition(" ")[2])
        if not original or (original["writer"], original["reason"]) != (entry["writer"], "not_found"):
            return False
        notes = [(other.get("operation") or {}).get("note") for other in self.history]
        if notes.count(entry["operation"]["note"]) > 1:
            return False

        def describe_decision(decision):
            target_note = entries[decision["id"]]["operation"].get("note")
            return [target_note, *(decision.get(name) for name in ("type", "item", "lot", "quantity", "expected"))]

        old, new = (other["operation"].get("operations", [other["operation"]]) for other in (original, entry))
        return (
            all(decision.get("id") in entries for decision in old + new)
            and list(map(describe_decision, old)) == list(map(describe_decision, new))
            and any(entries[decision["id"]]["reason"] == "duplicate" for decision in old)
            and all(entries[decision["id"]]["reason"] != "duplicate" for decision in new)
        )

    def is_automatic(self, entry, by_note):
        """Whether the manual lets a node write `entry` by itself. `by_note` has the clients' earlier entries of each key."""
        operation = entry["operation"]
        if operation.get("note", "").startswith("automatic repetition of "):
            return self.is_repeated_decision(entry)
        match operation["type"]:
            case (
                "stock.reserve"
                | "stock.release"
                | "stock.reconcile"
                | "conflict.correct"
                | "escrow.transfer"
                | "escrow.request"
                | "escrow.acknowledge"
                | "escrow.loss"
                | "escrow.recount"
                | "escrow.divide"
                | "escrow.grant"
                | "escrow.return"
                | "escrow.demand"
                | "escrow.offer"
                | "escrow.accept"
                | "clock.verify"
            ):
                return True
            case "stock.adjust":
                return operation["delta"] == 0 and operation.get("requests_recount")
            case "item.set":
                return operation.get("note") == ACKNOWLEDGEMENT_NOTE
            case "member.set_sites":
                return operation.get("note") == SHARE_REQUEST_NOTE and operation["member"] == entry["writer"]
            case "entry.reverse":
                return self.is_reversed_retry(entry, by_note)
            case "batch":
                return all(inner["type"] == "conflict.correct" for inner in operation["operations"])
        return False

    def check_writes(self):
        by_note, by_key = collections.defaultdict(list), collections.defaultdict(list)
        for entry in self.history:
            if (entry.get("request") or {}).get("type") == "late_copy":
                self.check(
                    "G2",
                    "a late copy of a waived write is rejected",
                    entry["reason"] in ("waived", "duplicate", "writer_revoked"),
                    entry,
                )
            elif entry["kind"] == "operation" and get_client_note(entry["operation"]):
                by_note[entry["operation"]["note"].rpartition("/")[0]].append(entry)
            elif entry["kind"] == "operation" and entry.get("request") != {"type": "placeholder"}:
                self.notes[f"automatic {entry['operation']['type']}"] += 1
                self.check("BR1", "an entry without a request is automatic", self.is_automatic(entry, by_note), entry)
        self.entries_by_key, self.destroyed_keys = dict(by_note), set()
        for record in self.by_kind["write"]:
            by_key[record["key"]].append(record)
        self.first_attempts, self.conflict_ids = [], {item["id"] for item in self.lists["conflicts"]}
        for key, records in by_key.items():
            attempts, node = [record for record in records if record["role"] != "mismatch"], records[0]["node"]
            first = next(record for record in attempts if record["checksums"])
            start, entries, accepted = (
                min(record["start"] for record in attempts),
                by_note.pop(key, []),
                [record for record in attempts if record["status"] == 200],
            )
            explain_key_loss = lambda: self.has_lost_own_writes(node, start, records[-1]["end"]) and labels.LOST_KEY
            self.check(
                "BR1 G14",
                "a write appears at most once, whatever its retries",
                len(entries) <= first["line_count"],
                attempts,
                explain_key_loss,
            )
            if len(entries) > first["line_count"]:
                by_line = collections.defaultdict(list)
                for entry in entries:
                    by_line[entry["operation"]["note"]].append(entry)
                for line_entries in by_line.values():
                    effective_entries = self.list_effective_entries(line_entries)
                    self.check(
                        "H7 G16",
                        "a write that is saved again counts once",
                        len(effective_entries) <= 1,
                        (
                            first["is_issued"],
                            [[entry["position"], entry["reason"], entry["writer_outcome"]] for entry in line_entries],
                            line_entries[-1],
                            attempts,
                        ),
                        lambda: self.explain_repetition(effective_entries, first),
                    )
            self.check(
                "G15",
                "an NDJSON body is ordered whole or not at all",
                len(entries) % first["line_count"] == 0,
                (len(entries), first),
                lambda: self.has_lost_own_writes(node, start) and labels.DESTROYED_WRITE,
            )
            for entry in entries:
                operation = remove_recorded_fields(get_requested_operation(entry["operation"]))
                checksum = zlib.crc32(encode_canonical(operation).encode())
                self.check(
                    "G2 L27",
                    "an entry has the operation and writer of its request",
                    entry["writer"] == node
                    and (
                        checksum == first["checksums"][int(entry["operation"]["note"].rpartition("/")[2])]
                        or entry["operation"]["type"] == "stock.count"
                    ),
                    entry,
                )
            if entries:
                # If the node lost data between two attempts, it is unknown which view the entry was written on.
                if len(attempts) == 1 or not self.has_lost_data(
                    node,
                    start,
                    next(
                        (record for record in accepted if record["receipts"][0][0] == entries[0]["short_id"]),
                        attempts[-1],
                    )["end"],
                    "wal|history",
                ):
                    self.first_attempts.append((node, start, entries[0]))
                self.check(
                    "G15 H4",
                    "a refused write saved nothing",
                    any(record["status"] in (0, 200) or record["error"].get("possibly_saved") for record in attempts),
                    attempts,
                )
                self.check(
                    "G14 G15",
                    "a write whose last retry got a 4xx is not saved",
                    not 400 <= attempts[-1]["status"] < 500
                    or any(record["timeout"] < 1 for record in attempts)
                    and not accepted
                    or attempts[-1]["error"]["code"] == "retry_undecidable"
                    or attempts[-1]["error"].get("possibly_saved"),
                    attempts,
                    lambda: explain_key_loss() and self.explain_refused_retry(records, attempts[-1]),
                )
            for record in attempts:
                if record.get("error", {}).get("code") == "retry_undecidable":
                    self.check(
                        "BR5 BR6 H7",
                        "a write is not refused as retry_undecidable",
                        False,
                        attempts,
                        lambda: (
                            first["is_issued"]
                            and self.find_period_at(node, record["end"] + 2)
                            > self.find_period_at(node, start - 2, min) + 1
                            and labels.EXPIRED_KEY
                            or not first["is_issued"]
                            and self.has_lost_data(node, 0, record["end"], "wal|integrity|history")
                            and labels.FORGOTTEN_KEY
                        ),
                    )
            for record in accepted:
                receipts = record["receipts"]
                if receipts[0][1] >= len(self.history) and record["start"] > self.final["convergence_time"]:
                    continue
                self.check("H3", "a write has one receipt per line", len(receipts) == first["line_count"], record)
                self.check(
                    "BR1 G2",
                    "an acknowledged write is in the final order",
                    all(
                        self.by_id.get(receipt[0], {}).get("operation", {}).get("note") == f"{key}/{index}"
                        for index, receipt in enumerate(receipts)
                    ),
                    record,
                    lambda: (
                        self.has_lost_own_writes(node, start)
                        and labels.DESTROYED_WRITE
                        or not self.final["converged"]
                        and labels.NO_CONVERGENCE
                    ),
                )
                is_destroyed = self.is_destroyed(receipts[0][0])
                if is_destroyed:
                    self.destroyed_keys.add(key)
                if (
                    is_destroyed
                    and self.final["converged"]
                    and not self.has_fault(node, start, float("inf"), ["wipe", "restore", "replace"])
                ):
                    self.check(
                        "G3 O18",
                        "a node reports a write that damage destroyed",
                        any(
                            report["writer"] == node
                            and report["end"] > record["end"]
                            and "missing writes" in str(report["problems"])
                            for report in self.by_kind["loss_report"]
                        ),
                        record,
                    )
                for receipt in receipts:
                    self.check_receipt(receipt, record)
                if "precheck=false" not in record["query"]:
                    self.check(
                        "H4",
                        "a write that passed the precheck was applied on its node",
                        all(
                            self.by_id[receipt[0]]["writer_outcome"] == "applied"
                            or "duplicate" in (self.by_id[receipt[0]]["reason"], receipt[3])
                            for receipt in receipts
                            if receipt[0] in self.by_id and not is_destroyed
                        ),
                        record,
                        lambda: self.explain_rejected_replay(receipts),
                    )
                if timeout := re.search(r"timeout_ms=(\d+)", record["query"]):
                    self.check(
                        "H5",
                        "wait=confirmed is tentative only after timeout_ms",
                        receipts[-1][2]
                        or record["end"] - record["start"] >= int(timeout[1]) / 1000 - 0.002
                        or self.has_fault(node, record["start"], record["end"], ["terminate"]),
                        record,
                    )
                    self.check(
                        "H5",
                        "wait=confirmed ends within 3 s of timeout_ms",
                        record["end"] - record["start"] < int(timeout[1]) / 1000 + 3
                        or self.has_fault(node, record["start"], record["end"])
                        or record.get("replayed"),
                        record,
                    )
            self.check(
                "G14",
                "one response per key lacks Idempotent-Replayed",
                sum(not record.get("replayed") for record in accepted) <= 1,
                attempts,
                explain_key_loss,
            )
            for record in records:
                if accepted and record["start"] > accepted[0]["end"] and 200 <= record["status"] < 500:
                    if record["role"] == "mismatch":
                        self.check(
                            "G14",
                            "another body under a used key is a 422",
                            record["status"] in (403, 422)
                            or record.get("error", {}).get("code") == "retry_undecidable"
                            and self.has_lost_data(node, start, record["end"], "wal|integrity|history"),
                            (accepted[0], record),
                            lambda: not first["is_issued"] and explain_key_loss(),
                        )
                    else:
                        self.check(
                            "G14",
                            "a retry returns the first entries",
                            record.get("replayed") and record["receipts"][0][0] == accepted[0]["receipts"][0][0],
                            (accepted[0], record),
                            explain_key_loss,
                        )
            if other_entries := by_note.pop("mismatch-" + key, None):
                self.check(
                    "G14",
                    "another body under a used key is not saved",
                    False,
                    other_entries,
                    lambda: not first["is_issued"] and explain_key_loss(),
                )
                self.check(
                    "G16",
                    "at most one of two bodies under a key is applied",
                    not all(any(entry["reason"] is None for entry in body) for body in (entries, other_entries)),
                    (entries[:2], other_entries, records),
                    lambda: start < self.raise_time and labels.EARLIER_RULES,
                )
        self.check("BR1", "every operation in the order was sent by a client", not by_note, list(by_note)[:5])

    def check_reads(self):
        confirmed_hashes, latest_hashes, order_views, annex_rows, checkpoint_ends = (
            {},
            {},
            {},
            {},
            set(self.checkpoint_ends),
        )
        writer_positions = collections.defaultdict(list)
        for entry in self.history:
            writer_positions[entry["writer"]].append(entry["position"])
        for record in self.records:
            if record.get("status") != 200 or "path" not in record or record["kind"] == "status":
                continue
            kind, path, result = record["kind"], record["path"], record.get("result")
            if not self.check(
                "BR2 H6",
                "a read reports equal lengths in headers and body",
                "lengths" in record and record["lengths"] == record.get("header"),
                record,
            ):
                continue
            confirmed_length, length = record["lengths"]
            self.check(
                "H6",
                "the confirmed view has only confirmed entries",
                confirmed_length == length if "view=confirmed" in path else confirmed_length <= length,
                record,
            )
            self.check(
                "BR2 G29", "a confirmed length is the end of a checkpoint", confirmed_length in checkpoint_ends, record
            )
            if minimum := re.search(r"min_confirmed_length=(\d+)", path):
                self.check(
                    "H7", "a read has at least min_confirmed_length", confirmed_length >= int(minimum[1]), record
                )
            if kind == "digest":
                if confirmed_length == length:
                    other = confirmed_hashes.setdefault(length, record)
                    self.check(
                        "BR2 G5 H10",
                        "equal confirmed lengths have equal hashes",
                        other["result"][:2] == result[:2],
                        (other, record),
                    )
                if "view=confirmed" not in path:
                    other = latest_hashes.setdefault(result[2], record)
                    self.check(
                        "BR4 G9 H10",
                        "equal heads_hash gives equal lengths and hashes",
                        (other["result"], other["lengths"]) == (result, record["lengths"]),
                        (other, record),
                    )
                    self.notes["tentative digests compared between two nodes"] += (
                        other["node"] != record["node"] and confirmed_length < length
                    )
                    other = order_views.setdefault((result[0], confirmed_length), record)
                    self.check(
                        "H10",
                        "equal orders and confirmed lengths give equal view_hash and heads_hash",
                        other["result"] == result,
                        (other, record),
                        lambda: (
                            any(self.is_removed(read["node"], read["end"]) for read in (other, record))
                            and labels.REMOVED_VIEW
                        ),
                    )
            elif kind == "descending":
                positions = [item[0] for item in result if item[0] < confirmed_length]
                all_positions = writer_positions[re.search(r"writer=([\w-]+)", path)[1]]
                expected = all_positions[: bisect.bisect_left(all_positions, confirmed_length)][::-1]
                self.check(
                    "H18",
                    "a descending history omits none of its writer's entries",
                    positions == expected[: len(positions) if record["next"] else None],
                    (expected[:60], record),
                )
            elif kind in ("history", "writer"):
                start = int(re.search(r"from=(\d+)", path)[1])
                positions = [item[0] for item in result]
                if kind == "history":
                    self.check(
                        "H8 H10",
                        "a history page has the requested positions",
                        positions == list(range(start, min(length, start + 20))),
                        record,
                    )
                else:
                    all_positions = writer_positions[re.search(r"writer=([\w-]+)", path)[1]]
                    end = confirmed_length if record["next"] is None else min(confirmed_length, int(record["next"]) + 1)
                    expected = all_positions[
                        bisect.bisect_left(all_positions, start) : bisect.bisect_left(all_positions, end)
                    ]
                    self.check(
                        "L28",
                        "a writer's history omits none of its entries",
                        [position for position in positions if position < end] == expected,
                        (expected[:60], record),
                    )
                for item in result:
                    if item[0] < confirmed_length:
                        self.check_confirmed_item(
                            "BR2 G5", "a confirmed history item equals the final order", item, record
                        )
            elif kind == "receipt":
                self.check(
                    "H3",
                    "a receipt has the requested id",
                    shorten_id(path.split("/")[3].split("?")[0]) == result[0],
                    record,
                )
                self.check_receipt(result, record)
            elif kind == "checkpoints":
                self.check(
                    "BR2 H10",
                    "checkpoints equal the final ones",
                    all(item == self.lists["checkpoints"][item["index"]] for item in result),
                    record,
                )
            elif kind == "rows" and confirmed_length == length:
                other = annex_rows.setdefault((length, re.sub(r"&view=.*", "", path)), record)
                if other is not record:
                    self.check(
                        "BR2 G5",
                        "rows and their flags are equal at equal confirmed lengths",
                        other["result"] == result,
                        (other, record),
                    )
            elif kind == "annex" and confirmed_length == length:
                other = annex_rows.setdefault(length, record)
                self.check(
                    "BR2 G5",
                    "rows with counts and corrections are equal at equal confirmed lengths",
                    other["result"] == result,
                    (other, record),
                )
                self.check(
                    "L29",
                    "only a row with needs_recount is listed at 0",
                    all(row["quantity"] or row.get("needs_recount") for row in result),
                    record,
                )

    def check_lists(self):
        """Compares the paged lists of pinned views between nodes."""
        references = {}
        for record in self.by_kind["lists"]:
            confirmed_length, length = record["lengths"]
            self.notes["pages of pinned lists"] += record["page_count"]
            self.check(
                "BR2 H6",
                "all pages of a pinned view have its lengths",
                record["page_lengths"] in ([], [record["lengths"]]),
                record,
            )
            for path, list_hash in record["hashes"].items():
                other = references.setdefault(
                    (
                        path,
                        self.is_upgraded(record["node"], record["end"]),
                        length if confirmed_length == length else record["digest"][2],
                    ),
                    record,
                )
                if other is not record:
                    self.check(
                        "BR2 BR4",
                        "paged lists are equal at equal "
                        + ("confirmed lengths" if confirmed_length == length else "heads"),
                        other["hashes"][path] == list_hash,
                        (path, other, record),
                    )

    def list_shown_ids(self, record):
        match record["kind"]:
            case "write":
                return [receipt[0] for receipt in record["receipts"][-1:]]
            case "receipt":
                return [record["result"][0]]
            case "history" | "tail" | "writer":
                return [item[1] for item in record["result"]]
            case "event":
                return [item[1] for item in record["event"].get("items", ())]
        return []

    def check_real_time_order(self):
        """Compares each request with the responses of its node that ended before it started."""
        writes = collections.defaultdict(list)
        for node, start, entry in self.first_attempts:
            writes[node].append((start, 0, entry))
        for node, records in self.by_node.items():
            steps = writes[node] + [(record["start"], 1, record) for record in records if "start" in record]
            steps += [(record["end"], 2, record) for record in records if record.get("status", 200) == 200]
            steps += [
                (fault["loss_time"], 3, fault)
                for fault in self.node_faults[node]
                if "loss_time" in fault and self.has_lost_data(node, fault["start"], fault["start"], "wal|history")
            ]
            # `shown` is reset by a loss of data. `ever_shown` is not, and follows the wording of the brief.
            create_state = lambda: {"confirmed_length": (0, None), "length": (0, None), "position": (0, None)}
            shown, ever_shown, log_lengths = create_state(), create_state(), collections.Counter()
            for _, step, item in sorted(steps, key=lambda step: step[:2]):
                if step == 0:
                    bound = max(shown.values(), key=lambda pair: pair[0])
                    self.check(
                        "BR3 G7",
                        "a write follows everything that its node had shown",
                        item["position"] >= max(value for value, _ in ever_shown.values()),
                        (item, bound),
                        lambda: (
                            item["position"] >= bound[0]
                            and labels.OLD_VIEW
                            or self.has_fault(node, 0, float("inf"), ["damage"])
                            and self.waivers
                            and labels.WAIVER
                        ),
                    )
                elif step == 1 and "lengths" in item:
                    self.check(
                        "BR2 G6",
                        "a node's confirmed length never falls",
                        item["lengths"][0] >= ever_shown["confirmed_length"][0],
                        (item, shown["confirmed_length"]),
                        lambda: item["lengths"][0] >= shown["confirmed_length"][0] and labels.OLD_VIEW,
                    )
                    if (
                        "path" in item
                        and self.is_permanent_hub(node)
                        and ever_shown["confirmed_length"][1]
                        and not any(
                            "reboot" in fault["fault"] + str(fault.get("detail"))
                            and ever_shown["confirmed_length"][1]["end"] < fault["end"]
                            and fault["start"] < item["end"]
                            for fault in self.node_faults[node]
                        )
                    ):
                        self.check(
                            "G17",
                            "a hub with an old or empty disk catches up before it answers reads",
                            item["lengths"][0] >= ever_shown["confirmed_length"][0],
                            (item, ever_shown["confirmed_length"]),
                        )
                    if "view=confirmed" not in item.get("path", "") and item.get("view") != "confirmed":
                        self.check(
                            "G6 G10",
                            "a node's latest view never shrinks while it keeps its disk",
                            item["lengths"][1] >= shown["length"][0],
                            (item, shown["length"]),
                        )
                elif step == 2:
                    event = item.get("event", {})
                    lengths = (
                        item.get("lengths") or (event["end"] * (event["type"] == "confirmed"), event["end"])
                        if "lengths" in item or "end" in event
                        else (0, 0)
                    )
                    entry_ids = self.list_shown_ids(item)
                    for entry_id in entry_ids:
                        log_lengths[entry_id[:10]] = max(log_lengths[entry_id[:10]], int(entry_id[11:]) + 1)
                    position = max(
                        (self.by_id[entry_id]["position"] + 1 for entry_id in entry_ids if entry_id in self.by_id),
                        default=0,
                    )
                    for state in (shown, ever_shown):
                        for field, value in zip(("confirmed_length", "length", "position"), (*lengths, position)):
                            if value > state[field][0]:
                                state[field] = value, item
                elif step == 3:
                    shown, log_lengths = create_state(), collections.Counter()
                if step == 1 and item["kind"] == "receipt" and item["status"]:
                    entry_id = shorten_id(item["path"].split("/")[3].split("?")[0])
                    entry = self.by_id.get(entry_id)
                    if (
                        int(entry_id[11:]) < log_lengths[entry_id[:10]]
                        or entry
                        and entry["position"] < shown["confirmed_length"][0]
                    ):
                        self.check(
                            "G6 G10 H3",
                            "an entry that a node has shown is not a 404 there",
                            item["status"] != 404,
                            item,
                        )

    def check_copies(self):
        """A loss on its writer does not excuse an entry that another node has shown, and has kept."""
        for node, records in self.by_node.items() if self.final["converged"] else ():
            last_loss_time = max(
                (
                    fault["loss_time"]
                    for fault in self.node_faults[node]
                    if "loss_time" in fault and self.has_lost_data(node, fault["start"], fault["start"])
                ),
                default=0,
            )
            for record in records:
                if (
                    record.get("status", 200) == 200
                    and last_loss_time < record.get("start", record["end"] - 1) < self.final["stop"]
                ):
                    missing_ids = [entry_id for entry_id in self.list_shown_ids(record) if entry_id not in self.by_id]
                    self.check(
                        "BR1 G2",
                        "an entry that an intact node has shown is in the final order",
                        not missing_ids,
                        (node, record["end"], missing_ids),
                    )

    def check_events(self):
        streams = collections.defaultdict(list)
        for record in self.by_kind["event"]:
            streams[record["stream"]].append(record)
        for records in streams.values():
            first = records[0]["event"]
            if not self.check("H13", "a stream begins with start", first["type"] == "start", records[0]):
                continue
            confirmed_length, length, ids, reasons, recent = (
                first["confirmed_length"],
                first["length"],
                {},
                {},
                collections.deque(maxlen=4),
            )
            for record in records[1:]:
                event = record["event"]
                recent.append(record | {"event": event | {"items": None}})
                match event["type"]:
                    case "entries":
                        self.check(
                            "H13 H14",
                            "entries events skip no position",
                            event["start"] <= length,
                            (length, list(recent)),
                        )
                        length = max(length, event["end"])
                        for position, entry_id, reason in event.get("items", ()):
                            if position < confirmed_length:
                                self.check_confirmed_item(
                                    "BR2 H13",
                                    "an announced entry below the confirmed length equals the final order",
                                    (position, entry_id, reason),
                                    record,
                                )
                            else:
                                ids[position], reasons[entry_id] = entry_id, (reason, record["id"])
                    case "reorder":
                        self.check(
                            "BR2 H13",
                            "a reorder starts at or after the stream's confirmed length",
                            event["position"] >= confirmed_length,
                            (confirmed_length, list(recent)),
                        )
                        ids = {position: entry_id for position, entry_id in ids.items() if position < event["position"]}
                        if not event["outcomes_listed"]:
                            reasons = {entry_id: reasons[entry_id] for entry_id in ids.values() if entry_id in reasons}
                    case "outcome":
                        reasons[shorten_id(event["id"])] = event["reason"], record["id"]
                    case "confirmed":
                        self.check(
                            "H13 H14",
                            "confirmed ranges have no gap or overlap",
                            confirmed_length == event["start"] < event["end"],
                            (confirmed_length, list(recent)),
                        )
                        self.check(
                            "H13", "a confirmed position was announced", event["end"] <= length, (length, list(recent))
                        )
                        confirmed_length = event["end"]
                        for entry in self.history[event["start"] : event["end"]] if ids or reasons else ():
                            if entry["position"] in ids:
                                self.check(
                                    "H13",
                                    "an entry moves only after a reorder event",
                                    ids.pop(entry["position"]) == entry["short_id"],
                                    (entry, list(recent)),
                                )
                            if entry["short_id"] in reasons:
                                announced = reasons.pop(entry["short_id"])
                                self.check(
                                    "H13",
                                    "an outcome changes only with an outcome event",
                                    announced[0] == entry["reason"],
                                    (announced, entry, list(recent)),
                                )

    def find_side(self, node, start, end):
        """Returns the nodes from which data could reach `node` between `start` and `end`, or None if that is all of them."""
        first = bisect.bisect_right(self.partitions, start, key=lambda fault: fault["end"]) - 1
        if first < 0:
            return None
        side = {node}
        for fault in self.partitions[
            first : bisect.bisect_right(self.partitions, end, key=lambda fault: fault["start"])
        ][::-1]:
            side = {name for names in fault["sides"] if side.intersection(names) for name in names}
            if len(side) == len(self.final["nodes"]):
                return None
        return side

    def lacks_majority(self, node, start, end, includes_one_way=False):
        """Whether partitions kept `node` from any majority of hubs from `start` to `end`, even with the last hub demoted."""
        side = self.find_side(node, start, end)
        for fault in self.one_way_partitions:  # No round trip crosses a one-way partition.
            if fault["start"] <= start and end <= fault["end"] and includes_one_way:
                side = set(next(group for group in fault["groups"] if node in group)) & (
                    side or set(self.final["nodes"])
                )
        if not side or "rotate" in self.final["options"]["faults"]:
            return False
        return all(2 * len(set(side) & set(hubs)) <= len(hubs) for hubs in (self.hubs, self.hubs[:-1]))

    def check_membership(self):
        by_marker = collections.defaultdict(list)
        for entry in self.history:
            if entry["kind"] == "membership":
                for change in entry["operation"]["changes"]:
                    by_marker[f"{change['type']} {change.get('name')}"].append(entry)
        for record in self.by_kind["member"]:
            status, applied_count = (
                record["status"],
                sum(entry["reason"] is None for entry in by_marker[record["marker"]]),
            )
            if status and self.lacks_majority(record["node"], record["start"], record["end"], True):
                self.check("BR5 G12", "a membership change without a majority is refused", status >= 400, record)
            if (
                status
                and not self.has_fault(record["node"], record["start"], record["end"])
                and record.get("error", {}).get("code") == "no_quorum"
            ):
                self.check("G12", "no_quorum takes at most 10 s", record["end"] - record["start"] <= 10, record)
            if record["marker"]:
                self.check("H15", "a membership change applies at most once", applied_count <= 1, record)
                if status == 200:
                    self.check(
                        "BR9 H15",
                        "a membership change with a 200 is confirmed and applied",
                        applied_count == 1 and record["result"]["status"] == "confirmed",
                        record,
                    )
                    self.check_confirmed_item(
                        "BR2 H15",
                        "a membership receipt equals the final order",
                        (record["result"]["position"], shorten_id(record["result"]["id"]), None),
                        record,
                    )
                elif status >= 400 and not record["error"].get("possibly_saved"):
                    self.check("BR5 G12", "a refused membership change never takes effect", applied_count == 0, record)
        for record in self.by_kind["write"]:
            if (
                record["role"] in ("first", "keyless")
                and record["status"] == 200
                and self.lacks_majority(record["node"], record["start"], record["end"], True)
            ):
                self.check(
                    "BR5 G11",
                    "a write without a majority is accepted and tentative",
                    not record["receipts"][0][2],
                    record,
                )

    def is_hub_catching_up(self, node, time):
        """Whether the hub `node` has lost data, and has not reported `ready` with a quorum between that loss and `time`."""
        loss_times = [
            fault["loss_time"]
            for fault in self.node_faults[node]
            if "loss_time" in fault
            and fault["start"] < time
            and self.has_lost_data(node, fault["start"], fault["start"], "wal|history")
        ]
        return (
            node in self.hubs
            and loss_times
            and not any(
                record["kind"] == "status"
                and "lengths" in record
                and record["result"].get("quorum")
                and max(loss_times) < record["start"]
                and record["end"] < time
                for record in self.by_node[node]
            )
        )

    def has_fast_forwarded(self, node, time):
        """Whether `node` reports a fast-forward in a status up to its first one after `time`, or a restart may hide one."""
        for record in self.by_node[node]:
            if record["kind"] == "status" and record["status"] == 200:
                if record["result"]["jumps"]:
                    return True
                if record["start"] > time:
                    break
        return "fast-forwarded" in self.logs[node] and self.has_fault(node, 0, time)

    def has_accepted_write(self, node, time):
        """Whether `node` saved a write between its last fault and `time`. The stopped process answers those that precede a loss."""
        faults = [
            fault
            for fault in self.node_faults[node]
            if fault["start"] < time and fault["fault"] not in ("pause", "full")
        ]
        last_start = max((fault["start"] for fault in faults), default=0)
        loss_time = max((fault.get("loss_time", 0) for fault in faults), default=0)
        return any(
            record["kind"] == "write"
            and record["status"] == 200
            and not record.get("replayed")
            and loss_time < record["start"]
            and last_start + 0.5 <= record["end"] < time
            for record in self.by_node[node]
        )

    def is_awaiting_grant(self, record):
        """Whether the node's last read lacked a grant of the writer role that was requested by then, and shown within 3 s."""
        node, reads = record["node"], [other for other in self.by_node[record["node"]] if "lengths" in other]
        earlier_length = next((read["lengths"][0] for read in reversed(reads) if read["end"] < record["start"]), 0)
        roles = [(length, "writer" in members.get(node, ())) for length, members in self.membership_history]
        grant_lengths = [
            length for (_, had_role), (length, has_role) in itertools.pairwise(roles) if has_role and not had_role
        ]
        later_length = next((read["lengths"][0] for read in reads if read["start"] > record["end"] + 3), 0)
        is_requested = any(
            change["start"] < record["end"]
            and (change["status"] != 200 or (change["result"] or {}).get("position", 0) >= earlier_length)
            and any(name == node and "writer" in new_roles for name, new_roles in change["changes"])
            for change in self.by_kind["member"]
        )
        return is_requested and any(earlier_length < length <= later_length for length in grant_lengths)

    def explain_catching_up(self, record):
        """A loss excuses the wait only until the process accepts a write, or for a hub's reads until it has a quorum."""
        node, start = record["node"], record["start"]
        if "still restoring" in record["error"]["message"] and "rotate" in self.final["options"]["faults"]:
            return labels.HISTORY_FETCH
        if (
            "still restoring" in record["error"]["message"]
            or record["kind"] not in ("write", "digest", "rows", "status", "annex", "members", "length")
            and node in self.hubs
        ):
            return (self.has_fault(node, 0, start, LOSS_FAULTS) or node in self.temporary_hubs) and labels.HISTORY_FETCH
        if "a checkpoint that damage has taken" in record["error"]["message"]:
            return (
                start < self.final["convergence_time"]
                and self.has_lost_data(node, 0, record["end"], "history")
                and labels.LOST_CHECKPOINT
            )
        if "may be in an old log" in record["error"]["message"]:
            return (
                start < self.final["convergence_time"]
                and (self.has_lost_data(node, 0, start, "wal|history") or self.has_fast_forwarded(node, record["end"]))
                and labels.OLD_LOG
            )
        # P5: the retry of a saved write reads its receipt.
        is_read = (
            record["kind"] != "write"
            or record["role"] in ("retry", "repeat", "mismatch")
            and record["key"] in self.entries_by_key
        )
        if is_read and self.is_hub_catching_up(node, start):
            return labels.HUB_CATCH_UP
        if not self.has_accepted_write(node, start) and self.has_fault(node, 0, record["end"], LOSS_FAULTS):
            return labels.CATCH_UP
        if record["kind"] == "write" and self.is_awaiting_grant(record):
            return labels.PENDING_GRANT
        if any(
            fault["fault"] == "damage" and "while running" in (fault["detail"] or "") and fault["start"] < start
            for fault in self.node_faults[node]
        ):
            return labels.DAMAGED_CHECKPOINT
        return self.has_fault(node, start - 33, record["end"], ["full"]) and labels.FULL_DISK

    def check_errors(self):
        for record in self.records:
            if "status" not in record or record["kind"] == "tail":
                continue
            node, start, end = record["node"], record["start"], record["end"]
            if (
                record["kind"] in ("write", "digest", "rows", "receipt", "status")
                and "wait" not in record.get("query", "")
                and not record.get("replayed")
            ):
                self.check(
                    "BR10 G29",
                    "a read or write on a running node takes less than 5 s",
                    end - start < 5 or self.has_fault(node, start, end),
                    record,
                )
            if "error" not in record:
                continue
            code, message, is_write = (
                record["error"]["code"],
                record["error"].get("message", ""),
                record["kind"] == "write",
            )
            self.notes[
                f"{record['kind'] if record['kind'] in ('write', 'member') else 'read'} error {record['status']} {code}"
            ] += 1
            if code == "storage_failed":
                self.check(
                    "O20",
                    "only a full disk gives storage_failed",
                    (is_write or record["kind"] == "group")
                    and self.has_fault(node, start - 33, end, ["full"])
                    or record["kind"] == "member",
                    record,
                )
                continue
            if code == "view_expired" and self.has_fault(node, start - 25, end):
                continue
            if record["status"] in (429, 503):
                self.check("H18", "a 429 or 503 has Retry-After: 1", record["retry_after"] == "1", record)
            if record["status"] == 0 or code == "stopping":
                self.check(
                    "G11 G13",
                    "a running node answers",
                    record.get("timeout", 75) < 1 or self.has_fault(node, start - 0.3, end + 0.3),
                    record,
                )
            elif code == "catching_up" and re.search(
                "outcome is still being fetched|a snapshot replaced entry", message
            ):
                self.check(
                    "G14 H3",
                    "an own receipt is available" + " after convergence" * (start > self.final["convergence_time"]),
                    False,
                    record,
                    lambda: start < self.final["convergence_time"] and labels.SKIPPED_RECEIPT,
                )
            elif code == "catching_up":
                self.check(
                    "BR5 BR6 G11" if is_write else "G29",
                    f"a node that has run for 3 s answers {'writes' if is_write else 'reads'}",
                    self.has_fault(node, start - 3, end),
                    record,
                    lambda: self.explain_catching_up(record),
                )
            elif code == "timeout":
                self.check(
                    "H7",
                    "a 504 follows timeout_ms",
                    end - start >= 0.298 and "min_confirmed_length" in record.get("path", ""),
                    record,
                )
            elif code == "pruned":
                if self.is_permanent_hub(node):
                    self.check("O11", "a hub has all history", False, record)
                elif (
                    record["kind"] == "history"
                    and "fast-forwarded" not in self.logs[node]
                    and not self.has_fault(node, 0, end, LOSS_FAULTS)
                ):
                    later_length = next(
                        (
                            other["lengths"][0]
                            for other in self.by_node[node]
                            if other.get("start", 0) > end and "lengths" in other
                        ),
                        len(self.history),
                    )
                    self.check(
                        "O11",
                        "a device keeps the last 100,000 entries",
                        int(re.search(r"from=(\d+)", record["path"])[1]) < later_length - 100000,
                        (later_length, record),
                    )
                elif (
                    record["kind"] == "audit_error"
                    and f"site={self.final['nodes'][node]['status'].get('site')}&" in record["path"]
                ):
                    self.check(
                        "H18",
                        "a device has the cards and reports of its own site",
                        False,
                        record,
                        lambda: (
                            "download" in message
                            and labels.SITE_INDEX_DOWNLOAD
                            or self.has_lost_data(node, 0, end, "site-index|history")
                            and labels.SITE_INDEX_DOWNLOAD
                        ),
                    )
                elif record["kind"] == "receipt":
                    self.check("H5", "any node serves a receipt", False, record, lambda: labels.PRUNED_RECEIPT)
                    self.check(
                        "H3",
                        "an own receipt is never pruned",
                        self.log_writers.get(record["path"].split("/")[3][:10]) != node,
                        record,
                        lambda: self.has_lost_data(node, 0, end) and labels.LOST_KEY,
                    )
            elif record["kind"] == "group":
                self.check(
                    "H10",
                    "a group correction is refused only for a documented cause",
                    code in ("not_writer", "writer_revoked", "retry_undecidable", "site_not_allowed")
                    or code == "hub_busy"
                    and not self.is_permanent_hub(node),
                    record,
                )
            elif is_write:
                is_expected = (
                    record["status"] in (409, 422)
                    or code == "entry_detached"
                    and self.has_lost_own_writes(node, 0, end)
                    or record["role"] == "invalid"
                    and record["error"].get("line")
                    or code == "not_writer"
                    and any(
                        "writer" not in members.get(node, ())
                        for length, members in self.membership_history
                        if length > 0
                    )
                )
                self.check("BR6 G11 H18", "a write is refused only for a documented cause", is_expected, record)
            elif record["kind"] == "member":
                self.check(
                    "H15",
                    "a membership change is refused only for a documented cause",
                    code
                    in (
                        "no_quorum",
                        "invalid_change",
                        "promotion_abandoned",
                        "superseded",
                        "not_caught_up",
                        "not_found",
                        "plan_exceeded",
                    )
                    or "belongs to a member with another public_key" in message,
                    record,
                )
            else:
                self.check(
                    "H6",
                    "a read is refused only for a documented cause",
                    code == "not_found"
                    and record["kind"] == "receipt"
                    or code == "hub_busy"
                    and record["kind"] in ("card", "writer", "descending", "audit_error")
                    and not self.is_permanent_hub(node)
                    or code == "entry_detached"
                    and self.has_fault(node, 0, end, ["damage"]),
                    record,
                )
        for fault in self.by_kind["fault"]:
            if fault["fault"] == "quiescence":
                self.notes["longest quiescence in s"] = max(
                    self.notes["longest quiescence in s"], int(fault["end"] - fault["start"])
                )
                self.check(
                    "BR1 BR4 N4",
                    "connected nodes reach equal digests while the other faults last",
                    not fault["unequal_groups"],
                    fault,
                    lambda: (
                        all(
                            any(
                                (status.get("staged_entry_count") or status["state"] != "ready")
                                and self.has_fault(name, 0, fault["end"], ["damage"])
                                for name, status in group.items()
                            )
                            for group in fault["unequal_groups"]
                        )
                        and labels.LOST_DEPENDENCY
                    ),
                )
            elif fault["fault"] == "bundle":
                self.notes[f"bundle {fault['result'][:2]}"] += 1
                self.check(
                    "O8",
                    "an intact bundle is accepted",
                    fault["result"][1] not in (400, 500),
                    fault,
                    lambda: (
                        "lacks the last" in str(fault["result"])
                        and any(self.has_fault(node, 0, fault["end"], LOSS_FAULTS) for node in fault["nodes"])
                        and labels.BUNDLE_GAP
                    ),
                )
                self.check(
                    "O8 H18",
                    "an export from a healthy disk is not storage_failed",
                    fault["result"][1] != 507
                    or self.has_fault(fault["nodes"][0], 0, fault["end"], ["damage"])
                    or any(
                        self.has_fault(node, fault["start"] - 33, fault["end"], ["full"]) for node in fault["nodes"]
                    ),
                    fault,
                )

    def check_statuses(self):
        has_lost_data = any(self.has_fault(node, 0, float("inf"), LOSS_FAULTS) for node in self.final["nodes"])
        for record in self.by_kind["fleet"]:
            if (
                record["status"] == 200
                and not self.has_fault(record["node"], record["start"] - 15, record["end"], ["pause"])
                and (side := self.find_side(record["node"], record["start"] - 15, record["end"]))
            ):
                self.check(
                    "O9",
                    "a member that has been cut off for 15 s is not connected",
                    set(record["result"]) <= side,
                    (sorted(set(record["result"]) - side), record),
                )
        for node, records in self.by_node.items():
            samples = [record for record in records if record["kind"] == "status" and "lengths" in record]
            writes = [
                (record["end"], self.by_id[record["receipts"][0][0]]["position"])
                for record in records
                if record["kind"] == "write"
                and record["status"] == 200
                and not record.get("replayed")
                and record["receipts"][0][0] in self.by_id
            ]
            last_cause_time, lagging = self.final["start"], collections.deque()
            for sample in samples:
                status = sample["result"]
                if (
                    any(field in status for field in ("confirmation_wait", "problems", "snapshot_download", "merges"))
                    or "quorum" not in status
                ):
                    last_cause_time = sample["end"]
                if self.lacks_majority(node, sample["start"] - 13, sample["end"]) and not self.has_fault(
                    node, sample["start"] - 13, sample["end"]
                ):
                    self.check(
                        "O1 N8",
                        "a node that has lacked a majority for 13 s says so",
                        "quorum" not in status and "confirmation_wait" in status,
                        sample,
                    )
                for fault in self.node_faults[node] if "confirmer_state" in status else ():
                    if (
                        fault["fault"] in ("reboot", "wipe")
                        and fault["end"] < sample["start"]
                        and self.lacks_majority(node, fault["start"], sample["end"])
                    ):
                        self.check(
                            "G23 O12",
                            "a rebooted hub without a majority stays recovering",
                            status["confirmer_state"] == "recovering",
                            sample,
                        )
                if not has_lost_data:
                    self.check(
                        "O1 O19",
                        "the status advises no waiver unless data was lost",
                        "log waive" not in str(status.get("problems")),
                        sample,
                    )
                index = bisect.bisect_left(writes, (sample["start"] - 20,))
                if index and not self.has_fault(node, writes[index - 1][0], sample["end"]):
                    self.check(
                        "O1",
                        "a write that is unconfirmed for 20 s has a cause in the status",
                        writes[index - 1][1] < sample["lengths"][0] or last_cause_time > sample["start"] - 20,
                        sample,
                    )
                while lagging and (
                    lagging[0]["result"].get("checkpoint_count", 0)
                    <= status.get("applied_checkpoint_count", float("inf"))
                    or self.has_fault(node, lagging[0]["start"], sample["end"])
                ):
                    lagging.popleft()
                if status.get("snapshot_length", 0) > sample["lengths"][0]:
                    lagging.clear()  # G29: the node uses its old view until the snapshot is installed.
                lag = sample["start"] - lagging[0]["end"] if lagging else 0
                lagging.append(sample)
                self.notes["longest view lag in ms"] = max(self.notes["longest view lag in ms"], int(lag * 1000))
                # The allowance is 4 times the cost of the missing and the unconfirmed entries at 200,000 entries per second.
                entry_count = (
                    self.checkpoint_ends[min(status.get("checkpoint_count", 0), len(self.checkpoint_ends) - 1)]
                    + sample["lengths"][1]
                    - 2 * sample["lengths"][0]
                )
                self.check(
                    "G10",
                    "a view trails a held checkpoint by at most 1 s",
                    lag <= 1 + max(0.25, 4 * entry_count / 200000),
                    (lag, entry_count, sample),
                )
                self.notes["most heads"] = max(self.notes["most heads"], status.get("head_count", 0))
                self.notes["most MiB of memory"] = max(self.notes["most MiB of memory"], status["rss_mib"])
            self.notes["fast-forwards"] += sum(
                max(0, second["result"]["jumps"] - first["result"]["jumps"])
                for first, second in itertools.pairwise(samples)
            )

    def explain_kept_range(self, waiver, log, indexes):
        """A loss explains a destroyed write from the status that advised `waiver` until its placeholder is seen as confirmed."""
        entry_ids = [entry_id for index in indexes if self.is_destroyed(entry_id := f"{log[:10]}:{index}")]
        position = min(
            (self.by_id[entry_id]["position"] for entry_id in entry_ids if entry_id in self.by_id),
            default=float("inf"),
        )
        confirmation_time = next(
            (record["end"] for record in self.records if record.get("lengths", [0])[0] > position), float("inf")
        )
        writer = self.log_writers.get(log[:10])
        return (
            writer
            and self.has_lost_own_writes(writer, waiver["advice_time"], confirmation_time)
            and labels.DESTROYED_WRITE
        )

    def check_waivers(self):
        for record in self.by_kind["waiver"]:
            status, code = record["response_status"], (record["response_error"] or {}).get("code")
            self.notes[f"{'range ' * bool(record['kept_ranges'])}waiver {status} {code}"] += 1
            self.check(
                "G6",
                "an advised waiver is refused only for a documented cause",
                status in (0, 200, 202)
                or code
                in (
                    "log_not_missing",
                    "waiver_ineffective",
                    "waiver_incomplete",
                    "no_quorum",
                    "catching_up",
                    "stopping",
                    "storage_failed",
                ),
                record,
            )
            for log in record["logs"]:
                if writer := self.log_writers.get(log[:10]):
                    self.check(
                        "G2",
                        "a waiver is advised only for a writer that has lost data",
                        self.has_fault(writer, 0, record["end"], LOSS_FAULTS),
                        record,
                    )
                for first, last in (record["kept_ranges"] or ()) if status == 200 and self.final["converged"] else ():
                    is_kept = not any(self.is_destroyed(f"{log[:10]}:{index}") for index in range(first, last + 1))
                    # A node that has already signed its placeholders advises adjacent ranges, which include them.
                    is_adjacent = [last + 1] in [other[:1] for other in record["kept_ranges"]]
                    self.check(
                        "G2",
                        "the writes that a waiver keeps are confirmed",
                        is_kept or is_adjacent,
                        record,
                        lambda: self.explain_kept_range(record, log, range(first, last + 1)),
                    )

    def check_upgrade(self):
        for record in self.by_kind["raise"]:
            if record["old_hubs"] and all(
                self.upgrade_times.get(hub, float("inf")) > record["end"] for hub in record["old_hubs"]
            ):
                self.check(
                    "O7",
                    "a raise is refused while a hub runs an earlier release",
                    record["response_status"] not in (200, 202),
                    record,
                )
        for name, node in self.final["nodes"].items() if self.final["converged"] else ():
            self.check(
                "O7",
                "every node ends with the newest rules",
                node["status"]["rules_version"] == node["status"]["newest_rules_version"],
                name,
            )

    def check_final_state(self):
        nodes, reference = self.final["nodes"], self.final["nodes"]["hub-00"]
        fields = (
            "state",
            "quorum",
            "confirmer_state",
            "confirmation_wait",
            "problems",
            "notices",
            "confirmed_length",
            "length",
            "staged_entry_count",
            "own_unconfirmed_count",
        )
        self.check(
            "BR6 BR7 G13",
            "all nodes converge within 120 s",
            self.final["converged"],
            {
                name: {field: node["status"].get(field) for field in fields if node["status"].get(field)}
                for name, node in nodes.items()
            },
        )

        for name, node in nodes.items():
            self.check("G13", "the final reads succeed", "error" not in node, (name, node.get("error")))
            if not self.final["converged"]:
                continue
            self.check(
                "G13 O1",
                "no problem remains in the status",
                not node["status"]["problems"],
                (name, node["status"]["problems"]),
            )
            for start, page in node["pages"].items():
                if isinstance(page, str):
                    self.check(
                        "BR6 BR7",
                        "a page of the final history is equal on all nodes",
                        page == reference["pages"][start],
                        (name, start),
                    )
                else:
                    self.notes["final history pages that a device has pruned"] += 1
                    self.check(
                        "G13 O11",
                        "only a device lacks final history",
                        not name.startswith("hub") and page["code"] == "pruned",
                        (name, start, page),
                    )
            self.check(
                "BR4",
                "the digest does not change during the final reads",
                node.get("digest_after_lists") == node["digest"],
                (name, node.get("digest_after_lists")),
            )
            for path, list_hash in node["lists"].items():
                self.check("G13", "a final list has no error", isinstance(list_hash, str), (name, path, list_hash))
                self.check(
                    "BR6 H8 L20 L28",
                    "a final list is equal on all nodes",
                    list_hash == reference["lists"][path],
                    (name, path, list_hash),
                )
        terminations = collections.Counter(
            node for fault in self.by_kind["fault"] if fault["fault"] == "terminate" for node in fault["nodes"]
        )
        for line in self.final["launcher_log"].splitlines():
            if line.startswith("warning:"):
                node = re.search(r"hub-\d+|device-\d+|$", line)[0]
                terminations[node] -= 1
                self.check(
                    "G13 G30",
                    "a node exits only on a signal, with status 0",
                    "exit status: 0" in line and terminations[node] >= 0,
                    line,
                )
        for fault in self.by_kind["fault"]:
            self.check(
                "G13 G30",
                "a node starts and stops on request",
                fault["fault"] not in ("command_failed", "shutdown_timeout", "crash"),
                fault,
            )
        for name, text in self.logs.items():
            self.check(
                "G13 G30",
                "no log has a panic",
                "panicked" not in text,
                (name, re.findall(r".*panicked.*\n.*", text)[:3]),
            )

    def run_checks(self):
        for step in (
            self.check_history,
            self.replay_history,
            self.check_writes,
            self.check_reads,
            self.check_lists,
            self.check_real_time_order,
            self.check_copies,
            self.check_events,
            self.check_membership,
            self.check_errors,
            self.check_statuses,
            self.check_final_state,
            self.check_waivers,
            self.check_upgrade,
            lambda: StockChecker(self).run_checks(),
            lambda: EscrowChecker(self).run_checks(),
        ):
            step()
        return self


def shorten_evidence(value):
    if isinstance(value, dict):
        return {
            key: shorten_evidence(item)
            for key, item in value.items()
            if item is not None and key not in ("header", "checksums", "log", "short_id", "cards", "stock", "report")
        }
    return [shorten_evidence(item) for item in value[:8]] if isinstance(value, (list, tuple)) else value


def check_directory(directory):
    """Prints the report for the record in `directory`, and returns whether a promise is broken."""
    gc.disable()
    sys.setrecursionlimit(20000)
    checker = Checker(load_record(directory)).run_checks()
    faults = collections.Counter(fault["fault"] for fault in checker.by_kind["fault"])
    totals = {
        "requests": sum("status" in record and record["kind"] != "tail" for record in checker.records),
        "events": len(checker.by_kind["event"]),
        "entries": len(checker.history),
    }
    print(
        totals,
        f"convergence took {checker.final['convergence_seconds']:.1f} s\nfaults:",
        dict(faults),
        "\nnotes:",
        dict(sorted(checker.notes.items())),
        flush=True,
    )
    print(f"{sum(checker.check_counts.values())} checks of {len(checker.check_counts)} kinds")
    violations = [
        [*key, len(evidence), [shorten_evidence(item) for item in evidence[:200]]]
        for key, evidence in sorted(checker.violations.items(), key=lambda item: item[0][::-1])
    ]
    print(
        "violations:",
        sum(item[3] for item in violations if item[2] == labels.NEW),
        "new,",
        sum(item[3] for item in violations if item[2] != labels.NEW),
        "known or documented",
    )
    for promise, description, bug, count, examples in violations:
        print(f"{bug}: {count} of {checker.check_counts[promise, description]} break [{promise}] {description}")
        for example in examples[: 2 * (bug == labels.NEW)]:
            print("    ", json.dumps(example)[:900])
    (directory / "report.json").write_text(
        json.dumps(
            {
                "totals": totals,
                "faults": faults,
                "notes": checker.notes,
                "violations": violations,
                "checks": [[*key, count] for key, count in checker.check_counts.items()],
            }
        )
    )
    return any(violation[2] == labels.NEW for violation in violations)


if __name__ == "__main__":
    if "--self-test" in sys.argv:
        from fault_tests.promise_check.record_self_test import run_self_test

        sys.exit(run_self_test(Path(sys.argv[1])))
    sys.exit(int(check_directory(Path(sys.argv[1]))))
