"""Tests that a write which may have run is never reported as not run, and that it can be resolved however late."""

import threading
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import grpc

import mendlog
from mendlog import Client
from mendlog._route import Link
from mendlog.v1 import ledger_pb2 as api

Serve = Callable[[bytes, grpc.ServicerContext], bytes]


class UnknownOutcomesTest(unittest.TestCase):
    def replica(self, **calls: Serve) -> str:
        """The address of a fake healthy backup, whose ledger service has these calls."""

        def handler(service: str, calls: dict[str, Serve]) -> grpc.GenericRpcHandler:
            methods: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
                name: grpc.unary_unary_rpc_method_handler(serve) for name, serve in calls.items()
            }
            return grpc.method_handlers_generic_handler(f"mendlog.v1.{service}", methods)

        status = api.GetStatusResponse(role=api.ROLE_BACKUP).SerializeToString()
        handlers = [handler("ReplicaService", {"GetStatus": lambda *_: status}), handler("LedgerService", calls)]
        server = grpc.server(ThreadPoolExecutor(4), handlers)
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        self.addCleanup(server.stop, None)
        return f"127.0.0.1:{port}"

    def test_an_older_release_is_sent_no_newer_field_and_is_not_believed_about_posted_holds(self) -> None:
        def not_found(_: bytes, context: grpc.ServicerContext) -> bytes:
            context.abort(grpc.StatusCode.NOT_FOUND, "no such payment")

        misread = mock.Mock(return_value=b"")
        address = self.replica(CreateTransfers=misread, ListOpenHolds=misread, GetReturnable=not_found)
        with Client([address], deadline=60) as client:
            for newer in mendlog.funding(1, 2, 5), mendlog.firm_hold(1, 2, 5, 9):
                self.assertRaises(mendlog.Precondition, client.pay, newer)
            self.assertRaises(mendlog.Precondition, client.pay, mendlog.transfer(1, 2, 5, attachment=b"x"))
            self.assertRaises(mendlog.Precondition, client.open_holds, incoming=True)
            self.assertRaises(mendlog.Precondition, client.returnable, 5)
        misread.assert_not_called()

    def test_a_grpc_error_from_a_feeds_callback_reaches_the_caller(self) -> None:
        page = api.ReadLogResponse(through_position=5).SerializeToString()
        with Client([self.replica(ReadLog=lambda *_: page)], deadline=60) as client, self.assertRaises(grpc.RpcError):
            list(client.read_log(on_progress=mock.Mock(side_effect=grpc.RpcError)))

    def test_a_hold_that_the_level_4_release_lists_has_its_reference(self) -> None:
        hold = api.Hold(position=5, id="its ID", state=api.HOLD_STATE_OPEN)
        listed = api.ListOpenHoldsResponse(holds=[hold]).SerializeToString()
        placed = api.Entry(position=5, transfer=api.Transfer(reference="Invoice 88"))
        found = api.GetTransfersResponse(entries=[placed]).SerializeToString()
        address = self.replica(ListOpenHolds=lambda *_: listed, GetTransfers=lambda *_: found)
        with Client([address], deadline=60) as client:
            self.assertEqual(client.open_holds()[0].reference, "Invoice 88")

    def test_a_payment_in_flight_when_the_client_is_closed_has_an_unknown_outcome(self) -> None:
        ended = threading.Event()
        self.addCleanup(ended.set)

        def never_answer(*_: object) -> bytes:
            ended.wait()
            return b""

        client = Client([self.replica(CreateTransfers=never_answer)], deadline=60, attempt_timeout=2)
        is_serving = Link.is_serving

        def close_first(link: Link, timeout: float) -> bool:
            """Closes the client just as the write, which has been sent, asks whether its replica is healthy."""
            client.close()
            return is_serving(link, timeout)

        with mock.patch.object(Link, "is_serving", close_first), self.assertRaises(mendlog.OutcomeUnknown):
            client.pay(mendlog.transfer(1, 2, 5))
        with self.assertRaises(mendlog.Unavailable):
            client.pay(mendlog.transfer(1, 2, 5))

    def test_a_final_error_says_nothing_of_an_earlier_attempt(self) -> None:
        def fail(code: grpc.StatusCode) -> Serve:
            return lambda _, context: context.abort(code, "scripted")

        for code in (grpc.StatusCode.FAILED_PRECONDITION, grpc.StatusCode.NOT_FOUND):
            addresses = [self.replica(CreateTransfers=fail(it)) for it in (grpc.StatusCode.UNAVAILABLE, code)]
            with (
                Client(addresses, in_order=True, deadline=60, attempt_timeout=30) as client,
                self.assertRaises(mendlog.OutcomeUnknown),
            ):
                client.pay(mendlog.transfer(1, 2, 5))

    def test_a_duplicate_gets_the_outcome_of_an_owner_that_has_left_the_id_window(self) -> None:
        payment = mendlog.transfer(1, 2, 5)
        window_start = payment.created_at + 10**12
        paid = api.Entry(position=3, outcome=api.OUTCOME_ACCEPTED, transfer=payment)
        later = api.Entry(position=900, outcome=api.OUTCOME_TOO_OLD, transfer=payment)
        duplicate = api.WriteResponse(first_position=7, outcomes=[api.OUTCOME_DUPLICATE_ID]).SerializeToString()

        for in_window in ([], [later]):

            def look_up(message: bytes, _: Any) -> bytes:
                request = api.GetTransfersRequest.FromString(message)
                # A search that ends at the window's start would begin again whenever that moves.
                is_open_ended = request.HasField("since") and not request.HasField("until")
                entries = [paid, *in_window] if is_open_ended and request.since <= payment.created_at else in_window
                return api.GetTransfersResponse(entries=entries, window_start=window_start).SerializeToString()

            address = self.replica(CreateTransfers=lambda *_: duplicate, GetTransfers=look_up)
            with Client([address], deadline=60) as client:
                self.assertEqual(client.pay(payment), 3)
