"""Shows that the checker can fail: corrupts a record in many ways, and requires a further violation for each."""

import copy
import gc
import sys

from fault_tests.promise_check.record_check import Checker, load_record

# A fault that is planted on a node which has lost data gets a label in these checks. Every other must be NEW.
LABELLED_CHECKS = (
    "a write appears at most once",
    "a retry returns the first entries",
    "a guaranteed entry is applied",
    "an NDJSON body is ordered whole",
    "an acknowledged write is in the final order",
)


def corrupt_escrow(data, baseline):
    """Corrupts the steps and rows of protected stock. Returns the checks that must fail."""
    withdrawals = [
        step
        for step in baseline.by_kind["shelf"]
        if step["action"] == "withdrawal" and step["item"] == "protected" and step["key"] in baseline.entries_by_key
    ]
    withdrawals[-1]["shortage"] = 1000
    baseline.entries_by_key[withdrawals[-1]["key"]][0]["reason"] = "overflow"
    rows = [
        row
        for row in data["lists"]["stock"]
        if row["item"] == "protected" and not row.get("needs_recount") and row["lot"] != withdrawals[-1]["lot"]
    ]
    for index, row in enumerate(rows):
        row["quantity"] += 1000 if index % 2 else -1000
    baseline.by_kind["share"][0]["has_share"] = False
    return [
        "a protected issue that passes the precheck",
        "no merge rejects an issue of protected",
        "a protected row is at most",
        "a protected row is at least",
        "a device that is limited to a site gets",
    ]


def corrupt_administration(data, baseline):
    """Corrupts site limits, keys, waivers and the upgrade. Returns the checks that must fail."""
    history, time = data["history"], data["final"]["start"]
    next(
        entry
        for entry in history
        if entry["reason"] == "site_not_allowed" and entry["operation"]["type"] == "stock.receive"
    )["reason"] = None
    data["lists"]["site-rights"].append({"member": "hub-00", "sites": ["depot"]})
    first, second = [
        entry
        for entry in history
        if entry["kind"] == "operation"
        and entry["operation"]["type"] == "kv.put"
        and not entry["reason"]
        and entry["writer"].startswith("device")
    ][-2:]
    first["writer_key"] = "00" * 32
    key = next(
        record["key"]
        for record in reversed(baseline.by_kind["write"])
        if record["role"] == "first"
        and record["key"] in baseline.entries_by_key
        and not baseline.entries_by_key[record["key"]][0]["reason"]
    )
    second["operation"]["note"] = f"mismatch-{key}/0"
    waiver = {
        "kind": "waiver",
        "advice_time": time,
        "start": time,
        "end": time,
        "logs": [next(entry["log"] for entry in history if entry["log"][:10] in baseline.log_writers)],
        "kept_ranges": None,
        "response_error": None,
    }
    data["records"] += [
        waiver | {"response_status": 500},
        waiver | {"response_status": 200, "kept_ranges": [[10**7, 10**7]]},
        {"kind": "raise", "start": time, "end": time, "old_hubs": ["hub-01"], "response_status": 200},
    ]
    data["final"]["nodes"]["device-0001"]["status"]["rules_version"] = 5
    next(
        entry
        for entry in reversed(history)
        if entry["kind"] == "operation" and entry["operation"]["type"] == "kv.transact" and not entry["reason"]
    )["request"] = {"type": "late_copy"}
    next(
        entry
        for entry in history
        if (entry.get("operation") or {}).get("type") in ("stock.reserve", "escrow.divide")
        and "note" not in entry["operation"]
    )["operation"] = {
        "type": "item.set",
        "item": "protected",
    }
    return [
        "an entry without a request is automatic",
        "a limited member changes only",
        "the final site limits equal",
        "an entry of a replaced key",
        "at most one of two bodies",
        "an advised waiver is refused only",
        "a waiver is advised only",
        "the writes that a waiver keeps",
        "a late copy of a waived write",
        "a raise is refused",
        "every node ends with the newest rules",
    ]


def run_self_test(directory):
    gc.disable()
    sys.setrecursionlimit(20000)
    data = load_record(directory)
    baseline, records, history, used_ids, expected = (
        Checker(data).run_checks(),
        data["records"],
        data["history"],
        set(),
        [],
    )

    def take_record(description, kind, predicate=lambda record: True):
        """Returns an unused successful record from the middle of the run, whose corruption must fail the check `description`."""
        candidates = [
            record
            for record in records
            if record["kind"] == kind
            and record.get("status", 200) == 200
            and id(record) not in used_ids
            and predicate(record)
        ]
        if not candidates:
            print(f"the record is too small: no `{kind}` record can break `{description}`", file=sys.stderr)
            sys.exit(2)
        used_ids.add(id(candidates[len(candidates) // 2]))
        expected.append(description)
        return candidates[len(candidates) // 2]

    is_confirmed = lambda record: record["lengths"][0] == record["lengths"][1] and record["result"]
    is_confirmed_later = lambda record: all(item[1] in baseline.by_id for item in record["result"])
    is_keyless = lambda record: (
        record["role"] == "keyless" and record["line_count"] == 1 and record["receipts"][0][0] in baseline.by_id
    )
    take_record("an acknowledged write is in the final order", "write", is_keyless)["receipts"][0][0] = "0000000000:0"
    take_record("an entry has the operation and writer", "write", is_keyless)["checksums"][0] += 1
    take_record(
        "an entry that an intact node has shown", "tail", lambda record: record["node"] == "hub-00" and record["result"]
    )["result"][0][1] = "0000000000:0"
    take_record("a refused write saved nothing", "write", is_keyless).update(status=409, error={"code": "not_found"})
    take_record(
        "an NDJSON body is ordered whole",
        "write",
        lambda record: record["role"] == "keyless" and record["line_count"] > 2,
    )["line_count"] += 1
    take_record(
        "a write appears at most once", "write", lambda record: record["role"] == "keyless" and record["line_count"] > 2
    )["line_count"] = 1
    take_record(
        "a retry returns the first entries",
        "write",
        lambda record: record["role"] == "repeat" and record.get("replayed"),
    ).pop("replayed")
    take_record(
        "a guaranteed entry is applied",
        "write",
        lambda record: is_keyless(record) and baseline.by_id[record["receipts"][0][0]]["reason"],
    )["receipts"][0][4] = True
    take_record(
        "a write follows everything", "write", lambda record: is_keyless(record) and record["node"] == "hub-00"
    ).update(start=data["final"]["convergence_time"] - 0.002, end=data["final"]["convergence_time"] - 0.001)
    take_record(
        "wait=confirmed is tentative only", "write", lambda record: is_keyless(record) and not record["receipts"][0][2]
    )["query"] = "?precheck=false&timeout_ms=9000"
    take_record("a confirmed receipt equals", "receipt", lambda record: record["result"][2])["result"][1] -= 1
    take_record("a confirmed history item equals", "history", is_confirmed)["result"][0][2] = "overflow"
    take_record(
        "rows of a confirmed view equal", "rows", lambda record: is_confirmed(record) and "stock" in record["path"]
    )["result"][0]["quantity"] += 1
    take_record(
        "a tentative outcome equals",
        "tail",
        lambda record: (
            record["result"]
            and record["result"][0][2] is None
            and not baseline.is_removed(record["node"], record["end"])
            and is_confirmed_later(record)
            and baseline.by_id[record["result"][0][1]]["kind"] == "operation"
        ),
    )["result"][0][2] = "writer_revoked"
    take_record(
        "a tail is in the order",
        "tail",
        lambda record: record["node"] == "hub-00" and len(record["result"]) > 1 and is_confirmed_later(record),
    )["result"].reverse()
    take_record("rows of the latest view equal", "tail", is_confirmed_later)["rows"]["/v1/kv?prefix=hot/"] = []
    take_record("a read reports equal lengths", "rows").pop("header")
    take_record("a read has at least min_confirmed_length", "rows", lambda record: "min_" not in record["path"])[
        "path"
    ] += "&min_confirmed_length=999999999"
    take_record("a node's confirmed length never falls", "status", lambda record: "lengths" in record)["lengths"][0] = 2
    take_record("the member list equals", "members")["result"].pop("hub-00")
    take_record("a writer's history omits", "writer", is_confirmed)["result"].pop(0)
    take_record("a stock card equals", "card", is_confirmed)["result"][0][2] += 100
    take_record("confirmed ranges have no gap", "event", lambda record: record["event"]["type"] == "confirmed")[
        "event"
    ]["start"] -= 1
    take_record("entries events skip no position", "event", lambda record: record["event"]["type"] == "entries")[
        "event"
    ]["start"] += 10**7
    take_record("a refused membership change never", "member", lambda record: record["marker"]).update(
        status=503, error={"code": "no_quorum"}, retry_after="1"
    )
    digest = copy.deepcopy(
        take_record(
            "equal heads_hash gives",
            "digest",
            lambda record: is_confirmed(record) and "view=confirmed" not in record["path"],
        )
    )
    digest["result"][1] = "0" * 16
    records.append(digest)
    pinned = copy.deepcopy(
        take_record("paged lists are equal at equal", "lists", lambda record: "conflicts?" in record["hashes"])
    )
    pinned["hashes"]["conflicts?"][1] = "0"
    records.append(pinned)
    flagged = copy.deepcopy(
        take_record(
            "rows and their flags are equal",
            "rows",
            lambda record: is_confirmed(record) and record["result"][0].get("needs_recount"),
        )
    )
    flagged["node"], flagged["result"][0]["needs_recount"] = (
        "hub-01" if flagged["node"] == "hub-00" else "hub-00",
        False,
    )
    records.append(flagged)
    is_final_audit = lambda record: (
        record["start"] > data["final"]["convergence_time"] and record["node"].startswith("hub")
    )
    final_audits = [record["result"] for record in records if record["kind"] == "audit" and is_final_audit(record)]
    for row in final_audits[0]["stock"]:
        row["quantity"] += 1
    for row in final_audits[1]["losses"]:
        row["quantity"] += 1
    final_audits[1]["handoffs"].append(
        {
            "handoff": next(
                record["shipment"]["shipment"]
                for record in records
                if record["kind"] == "step"
                and "shipment" in record
                and record["shipment"]["to"] == final_audits[1]["stock"][0]["site"]
            ),
            "quantity": 1000,
        }
    )
    for row in final_audits[1]["report"]:
        row["received"], row["issued"] = row["received"] + 1, row["issued"] + 1
    for _, outflows in final_audits[1]["recalls"].values():
        outflows.clear()
    for lines in final_audits[2]["cards"].values():
        for line in (lines or ())[:1]:
            line["type"] = "stock.unexplained"
    expected += [
        "a stock row equals its shelf",
        "a row that is never counted equals",
        "a card ends at the row",
        "a report adds up",
        "equal views give an equal stock",
        "a loss row equals",
        "transit equals",
        "a report's columns equal",
        "a recall lists",
        "a card explains",
        "the confirmed lines of a card",
        "equal views give an equal card",
    ]
    expected += corrupt_escrow(data, baseline) + corrupt_administration(data, baseline)
    take_record(
        "a descending history omits", "descending", lambda record: is_confirmed(record) and len(record["result"]) > 2
    )["result"].pop(1)
    take_record("only a full disk gives storage_failed", "digest").update(
        status=507, error={"code": "storage_failed"}, node="hub-00"
    )
    take_record(
        "another body under a used key is a 422",
        "write",
        lambda record: record["role"] == "repeat" and record["is_issued"] and record.get("replayed"),
    )["role"] = "mismatch"
    first, second = [
        entry
        for entry in history
        if entry["kind"] == "operation"
        and entry["operation"]["type"] == "kv.put"
        and entry["operation"]["note"].endswith("/0")
    ][:2]
    second["operation"]["note"] = first["operation"]["note"]
    next(
        entry
        for entry in reversed(history)
        if entry["kind"] == "operation" and entry["operation"]["type"] == "kv.delete" and not entry["reason"]
    )["reason"] = "duplicate"
    expected += ["a write that is saved again counts once", "a confirmed outcome equals"]
    data["final"]["nodes"]["device-0003"]["lists"]["tasks"] = "0"
    data["lists"]["conflicts"].pop()
    expected += ["a final list is equal on all nodes", "the final conflicts equal"]
    history[len(history) // 2]["heads"].append([history[-1]["log"], history[-1]["index"] + 1])
    data["final"]["nodes"]["hub-01"]["pages"]["0"] = "0"
    data["final"]["launcher_log"] += "warning: hub-01 exited (signal: 6 (SIGABRT))\n"
    data["logs"]["hub-01"] += "thread 'core' panicked at\n"
    expected += [
        "equal confirmed lengths have equal hashes",
        "an entry follows its heads",
        "a page of the final history is equal",
        "a node exits only",
        "no log has a panic",
    ]
    corrupted, missed_count = Checker(data).run_checks(), 0
    for description in expected:
        before, after = (
            sum(
                len(evidence)
                for key, evidence in checker.violations.items()
                if key[1].startswith(description) and (key[2] == "NEW" or description in LABELLED_CHECKS)
            )
            for checker in (baseline, corrupted)
        )
        missed_count += after <= before
        print(
            f"{'detected' if after > before else 'MISSED  '} {description}: {before} violations before, {after} after"
        )
    print(f"{len(expected) - missed_count} of {len(expected)} corruptions were detected")
    return int(missed_count > 0)
