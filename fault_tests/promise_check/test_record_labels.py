"""Plants a fault beside each of several excuses of the checker, and requires that only the excused case gets a label."""

import asyncio
import select
import socket
import types
import unittest

from fault_tests.promise_check import record_labels as labels
from fault_tests.promise_check.record_check import Checker, get_requested_operation
from fault_tests.promise_check.record_load import Connection
from fault_tests.promise_check.record_stock_check import StockChecker

NODE, FIRST_LOG, SECOND_LOG = "device-0000", "a" * 32, "b" * 32


def create_checker(records=(), history=()):
    final = {"options": {"upgrade_from": "", "faults": []}, "keys": {}, "nodes": {}}
    entries = [entry | {"position": position} for position, entry in enumerate(history)]
    records = sorted(records, key=lambda record: record["end"])
    checker = Checker({"records": records, "history": entries, "lists": {"stock": []}, "final": final, "logs": {}})
    checker.checkpoint_ends, checker.period_starts, checker.entries_by_key = [0], [], {}
    checker.membership_history = [(0, {NODE: ["writer"]})]
    return checker


def create_entry(log, index, operation, reason=None, heads=()):
    fields = {"id": f"{log}:{index}", "log": log, "index": index, "writer": log, "kind": "operation"}
    return fields | {"operation": operation, "reason": reason, "heads": heads, "checkpoint_count": 0}


def create_wipe(start, loss_time):
    fields = {"kind": "fault", "fault": "wipe", "nodes": [NODE], "detail": None}
    return fields | {"start": start, "loss_time": loss_time, "end": loss_time + 1}


def create_write(start, end):
    fields = {"kind": "write", "node": NODE, "role": "first", "status": 200}
    return fields | {"start": start, "end": end, "receipts": [[f"{FIRST_LOG[:10]}:0"]]}


class LabelTest(unittest.TestCase):
    def test_catch_up_ends_with_a_write_of_the_new_process(self):
        def explain_refusal(write):
            refusal = create_write(20, 20.1) | {"status": 503, "error": {"message": "catching up"}}
            return create_checker([create_wipe(10, 12), write]).explain_catching_up(refusal)

        self.assertEqual(explain_refusal(create_write(9.9, 11)), labels.CATCH_UP)
        self.assertEqual(explain_refusal(create_write(11.5, 14)), labels.CATCH_UP)
        self.assertFalse(explain_refusal(create_write(12.5, 14)))

    def test_regained_role_explains_a_refusal_only_just_before_the_view_has_it(self):
        def explain_refusal(earlier_length=5, later_length=9, request_time=19):
            reads = [
                {"kind": "digest", "node": NODE, "start": time, "end": time, "lengths": [length, length]}
                for time, length in [(18, earlier_length), (24, later_length)]
            ]
            grant = {"kind": "member", "start": request_time, "end": 23, "status": 200, "result": {"position": 8}}
            checker = create_checker([*reads, grant | {"changes": [[NODE, ["writer"]]]}])
            checker.membership_history += [(4, {}), (9, {NODE: ["writer"]})]
            return checker.explain_catching_up(create_write(20, 20.1) | {"status": 503, "error": {"message": ""}})

        self.assertEqual(explain_refusal(), labels.PENDING_GRANT)
        self.assertFalse(explain_refusal(earlier_length=9))
        self.assertFalse(explain_refusal(later_length=8))
        self.assertFalse(explain_refusal(request_time=22))

    def test_loss_explains_a_kept_write_only_until_its_placeholder_is_confirmed(self):
        def explain_placeholder(wipe):
            read = {"kind": "digest", "node": "hub-00", "end": 30, "lengths": [1, 1]}
            checker = create_checker([create_write(1, 2), wipe, read], [create_entry(FIRST_LOG, 0, {}, "waived")])
            return checker.explain_kept_range({"advice_time": 10}, FIRST_LOG, range(1))

        self.assertEqual(explain_placeholder(create_wipe(20, 21)), labels.DESTROYED_WRITE)
        self.assertFalse(explain_placeholder(create_wipe(40, 41)))
        self.assertFalse(explain_placeholder(create_wipe(5, 6)))

    def test_automatic_repetition_differs_from_its_lost_decision_only_in_the_attempt(self):
        def is_accepted(target_reason="duplicate", decision_reason="not_found", writer=SECOND_LOG, count=1, **changes):
            receipt = {"type": "stock.receive", "note": "key/0"}
            decision = {"type": "entry.amend", "id": f"{FIRST_LOG}:1", "quantity": 9}
            repetition = decision | {"id": f"{FIRST_LOG}:0", "note": f"automatic repetition of {SECOND_LOG}:0"}
            history = [
                create_entry(FIRST_LOG, 0, receipt),
                create_entry(FIRST_LOG, 1, receipt, target_reason),
                create_entry(FIRST_LOG, 2, receipt | {"note": "other-key/0"}),
                create_entry(SECOND_LOG, 0, decision, decision_reason),
                *(
                    create_entry(SECOND_LOG, 1 + index, repetition | changes) | {"writer": writer}
                    for index in range(count)
                ),
            ]
            checker = create_checker(history=history)
            return checker.is_automatic(checker.history[-1], {})

        self.assertTrue(is_accepted())
        self.assertFalse(is_accepted(count=2))
        self.assertFalse(is_accepted(target_reason=None))
        self.assertFalse(is_accepted(decision_reason=None))
        self.assertFalse(is_accepted(writer=FIRST_LOG))
        self.assertFalse(is_accepted(quantity=8))
        self.assertFalse(is_accepted(id=f"{FIRST_LOG}:1"))
        self.assertFalse(is_accepted(id=f"{FIRST_LOG}:2"))

    def test_rejected_count_replaces_the_flag_of_a_late_retry_only_if_it_is_corrected(self):
        def has_flagged_rows(reason, decisions=()):
            row = {"site": "camp", "item": "rice"}
            history = [
                create_entry(FIRST_LOG, 0, {"type": "stock.issue"} | row),
                create_entry(FIRST_LOG, 1, {"type": "stock.count"} | row, reason),
                *(create_entry(FIRST_LOG, 2, {"type": kind, "id": f"{FIRST_LOG}:1"}) for kind in decisions),
            ]
            checker = create_checker(history=history)
            return checker.has_flagged_rows(checker.history[0])

        self.assertTrue(has_flagged_rows(None))
        self.assertTrue(has_flagged_rows("writer_revoked", ["conflict.correct"]))
        self.assertFalse(has_flagged_rows("writer_revoked", ["conflict.resolve"]))
        self.assertFalse(has_flagged_rows("writer_revoked"))

    def test_outdated_decision_explains_only_a_balance_that_differs_by_its_quantity(self):
        fields = {"id": f"{SECOND_LOG}:0", "observed_operations": [{"quantity": 17}], "observed_target_period": 0}
        checker = create_checker(history=[create_entry(FIRST_LOG, 0, {"type": "entry.amend", "quantity": 7} | fields)])
        checker.period_starts, checker.raise_length = [0, 0], 1
        steps = [{"entries": checker.history, "is_destroyed": False, "is_repeated": False}]
        self.assertEqual(StockChecker(checker).explain_balance(steps, -10), labels.EARLIER_RULES)
        self.assertFalse(StockChecker(checker).explain_balance(steps, -9))
        self.assertFalse(StockChecker(checker).explain_difference(steps))
        checker.raise_length = 0
        self.assertFalse(StockChecker(checker).explain_balance(steps, -10))


class RequestedOperationTest(unittest.TestCase):
    def test_only_amendments_of_expected_may_precede_a_requested_correction(self):
        correction = {"type": "conflict.correct", "id": FIRST_LOG + ":0", "note": "key/0"}
        amendment = {"type": "entry.amend", "id": SECOND_LOG + ":0", "expected": 3}
        self.assertIs(get_requested_operation({"type": "batch", "operations": [amendment, correction]}), correction)
        for operations in (
            [correction],
            [correction, correction],
            [amendment | {"quantity": 3}, correction],
            [{"type": "stock.receive", "expected": 3}, correction],
            [amendment, correction | {"type": "conflict.resolve"}],
        ):
            batch = {"type": "batch", "operations": operations}
            self.assertIs(get_requested_operation(batch), batch)


class ConnectionTest(unittest.IsolatedAsyncioTestCase):
    async def test_request_uses_no_connection_that_was_closed_while_the_event_loop_was_blocked(self):
        with socket.create_server(("127.0.0.1", 0)) as server:
            node = types.SimpleNamespace(name=NODE, host="127.0.0.1", api_port=server.getsockname()[1], token="")
            connection = Connection(node)
            await connection.write_requests([])
            first_writer, (peer, _) = connection.writer, server.accept()
            await connection.write_requests([])
            self.assertIs(connection.writer, first_writer)
            peer.close()
            select.select([first_writer.get_extra_info("socket")], [], [])
            await connection.write_requests([])
            self.assertIsNot(connection.writer, first_writer)
            # A connection that closes after the request is still a failure of the node.
            response = asyncio.create_task(connection.send_request("GET", "/"))
            await asyncio.sleep(0)
            server.accept()[0].close()
            self.assertEqual((await response)[0]["status"], 0)


if __name__ == "__main__":
    unittest.main()
