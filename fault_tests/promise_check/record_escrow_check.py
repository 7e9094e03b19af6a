"""Checks the steps of record_escrow.py: protected stock against its physical shelves."""

import collections

from fault_tests.promise_check import record_labels as labels

GRANTING_TYPES = ("stock.reserve", "escrow.divide", "escrow.grant")


class EscrowChecker:
    def __init__(self, checker):
        self.checker, self.check, self.notes = checker, checker.check, checker.notes
        self.steps = collections.defaultdict(list)
        for step in sorted(checker.by_kind["shelf"], key=lambda step: step["number"]):
            entries = checker.list_effective_entries(checker.entries_by_key.get(step["key"], ()))
            self.steps[step["site"], step["item"], step["lot"]].append(step | {"entries": entries})
        self.takeovers = list(self.iterate_takeovers())
        self.rows = {(row["site"], row["item"], row["lot"]): row for row in checker.lists["stock"]}
        self.revoked_grants = {
            entry["operation"].get("lot")
            for entry in checker.history
            if entry["reason"] == "writer_revoked" and (entry.get("operation") or {}).get("type") in GRANTING_TYPES
        }

    def iterate_takeovers(self):
        """Yields the position, member, site and lot of each escrow or share that another member took. None matches any."""
        shares = {}
        for entry in self.checker.history:
            if entry["kind"] != "operation" or entry["reason"] is not None:
                continue
            operation = entry["operation"]
            if operation["type"] == "stock.reserve" and operation["reservation"].startswith("share-"):
                shares[operation["reservation"]] = operation["holder"], operation["site"], operation.get("lot", "")
            # A transfer with a `note` transfers nothing.
            if operation["type"] == "escrow.transfer" and "note" not in operation:
                target = operation["previous_owner"], operation.get("site"), None
            elif operation["type"] == "escrow.return":
                target = operation["holder"], operation["site"], operation.get("lot", "")
            else:
                target = operation["type"] == "stock.release" and shares.get(operation["reservation"])
            if target and target[0] != entry["writer"]:
                yield entry["position"], *target

    def describe_steps(self, steps):
        return [
            f"{step['end']:.1f} {step['action']} {step['writer']} {step.get('quantity', '')} -> {step['shelf_quantity']} {[[entry['position'], entry['reason']] for entry in step['entries']]}"
            for step in steps
            if step["action"] != "refusal"
        ][::-1]

    def has_missed_revocation(self, entry):
        """Whether the writer of `entry` lacked its role after the checkpoints that it had seen, and before `entry`'s position."""
        seen_length = self.checker.checkpoint_ends[entry["checkpoint_count"]]
        return any(
            seen_length < length <= entry["position"] and "writer" not in members.get(entry["writer"], ())
            for length, members in self.checker.membership_history
        )

    def has_missed_takeover(self, step):
        """Whether another member took the escrow or the share that `step` spent, unseen by its writer and before its position."""
        entry = step["entries"][0]
        seen_length = self.checker.checkpoint_ends[entry["checkpoint_count"]]
        return any(
            seen_length <= position < entry["position"]
            and member == entry["writer"]
            and site in (None, step["site"])
            and lot in (None, step["lot"])
            for position, member, site, lot in self.takeovers
        )

    def is_flagged_after(self, step):
        """Whether the row of `step` has `needs_recount` at the end, unless a count that follows `step` has cleared that."""
        shelf, position = (step["site"], step["item"], step["lot"]), step["entries"][0]["position"]
        return self.rows.get(shelf, {}).get("needs_recount") or any(
            other["action"] == "count" and entry["reason"] is None and entry["position"] > position
            for other in self.steps[shelf]
            for entry in other["entries"]
        )

    def explain_rejection(self, step):
        entry = step["entries"][0]
        reason = entry["reason"]
        # An admin's node takes the escrow and the shares of a removed member, which may be readmitted before its issues arrive.
        if (
            reason == "writer_revoked"
            or reason == "not_owner"
            and self.has_missed_revocation(entry)
            and self.has_missed_takeover(step)
            and self.is_flagged_after(step)
        ):
            return labels.REVOKED_ISSUE
        if reason == "site_not_allowed":
            sites = [step["site"], entry["operation"].get("to", step["site"])]
            return self.is_flagged_after(step) and self.checker.explain_lost_site(entry, sites)
        if reason in ("waived", "retry_undecidable"):
            return labels.WAIVER if reason == "waived" else labels.FORGOTTEN_KEY
        return (
            reason in ("not_owner", "insufficient_stock")
            and step["lot"] in self.revoked_grants
            and labels.REVOKED_GRANT
        )

    def sum_unauthorized_withdrawals(self, steps):
        """Returns what devices without the writer role, or with a removed owner's grant, took after a count.

        That count gave their units to the others.
        """
        first_count = next(
            (step["number"] for step in steps if step["action"] == "count" and step["entries"]), float("inf")
        )
        return sum(
            step["quantity"]
            for step in steps
            if step["action"] == "withdrawal"
            and step["number"] > first_count
            and (
                self.checker.has_lost_role(step["writer"], step["end"])
                or step["lot"] in self.revoked_grants
                and any(entry["reason"] for entry in step["entries"])
            )
        )

    def check_withdrawals(self, steps):
        shortage = 0
        for index, step in enumerate(steps):
            if step["action"] != "withdrawal":
                continue
            shortage += step["shortage"]
            self.check(
                "G19",
                "a protected issue that passes the precheck finds its goods on the shelf",
                not step["shortage"],
                step["shortage"] and (step["site"], step["lot"], self.describe_steps(steps[: index + 1])),
                lambda: (
                    shortage <= self.sum_unauthorized_withdrawals(steps[: index + 1])
                    and labels.REVOKED_ISSUE
                    or self.explain_by_rules(steps)
                ),
            )
            for entry in step["entries"][:1]:
                self.check(
                    "G19",
                    "no merge rejects an issue of protected stock",
                    entry["reason"] in (None, "lot_held"),
                    step,
                    lambda: self.explain_rejection(step) or self.explain_by_rules(steps),
                )

    def explain_by_rules(self, steps):
        return steps[0]["end"] < self.checker.raise_time and labels.EARLIER_RULES

    def check_final_row(self, shelf, steps, row, is_conflict):
        balance, shelf_quantity = row.get("quantity", 0) - row.get("shortfall", 0), steps[-1]["shelf_quantity"]
        is_marked, evidence = (
            row.get("needs_recount") or is_conflict,
            (shelf, shelf_quantity, row, self.describe_steps(steps)),
        )
        self.notes[f"final protected rows that are {'marked' if is_marked else 'unmarked'}"] += 1
        if is_marked or any(step.get("shortage") for step in steps):
            return
        lost_steps = [step for step in steps if step["action"] == "withdrawal" and not step["entries"]]
        self.check(
            "G19 G20",
            "a protected row is at most its shelf, or is marked",
            balance <= shelf_quantity,
            evidence,
            lambda: (
                balance - shelf_quantity
                <= self.sum_unauthorized_withdrawals(
                    [step for step in steps if step["action"] == "count" or step in lost_steps]
                )
                and labels.REVOKED_ISSUE
                or self.explain_by_rules(steps)
            ),
        )
        # The client of a refusal that has entries got no answer, or one with `possibly_saved`.
        is_complete = all(
            len(step["entries"]) == (step["action"] != "refusal") or step["action"] == "count" for step in steps
        )
        self.check(
            "G20",
            "a protected row is at least its shelf, or is marked",
            balance >= shelf_quantity or not is_complete,
            evidence,
            lambda: (
                any(step["key"] in self.checker.destroyed_keys for step in steps)
                and labels.DESTROYED_WRITE
                or self.explain_by_rules(steps)
            ),
        )

    def run_checks(self):
        checker = self.checker
        conflict_lots = {
            goods.get("lot")
            for item in checker.lists["conflicts"]
            for goods in item["goods"]
            if goods.get("item") == "protected"
        }
        for shelf, steps in self.steps.items():
            _, item, lot = shelf
            self.notes[f"{item} lots"] += 1
            self.notes[f"{item} lots that clerks emptied"] += any(step["shelf_quantity"] < 4 for step in steps)
            self.notes[f"{item} lots that clerks overdrew"] += any(step.get("shortage") for step in steps)
            if item == "protected":
                self.notes.update(f"protected {step['action']} steps" for step in steps)
                self.check_withdrawals(steps)
                if checker.final["converged"]:
                    self.check_final_row(shelf, steps, self.rows.get(shelf, {}), lot in conflict_lots)
        for record in checker.by_kind["share"] if checker.final["converged"] else ():
            self.check(
                "G19",
                "a device that is limited to a site gets a share of a new lot",
                record["has_share"],
                record,
            )
