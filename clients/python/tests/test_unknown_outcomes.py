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


def answer_to(request: bytes, **fields: Any) -> bytes:
    """An answer that names this request, unless `fields` name another."""
    asked = api.CreateTransfersRequest.FromString(request)
    name: dict[str, Any] = {"client_id": asked.client_id, "request_number": asked.request_number}
    return api.WriteResponse(**name | fields).SerializeToString()


class UnknownOutcomesTest(unittest.TestCase):
    def replica(self, version: str = "", **calls: Serve) -> str:
        """The address of a fake healthy backup, whose ledger service has these calls."""

        def handler(service: str, calls: dict[str, Serve]) -> grpc.GenericRpcHandler:
            methods: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
                name: grpc.unary_unary_rpc_method_handler(serve) for name, serve in calls.items()
            }
            return grpc.method_handlers_generic_handler(f"mendlog.v1.{service}", methods)

        status = api.GetStatusResponse(role=api.ROLE_BACKUP, version=version).SerializeToString()
        handlers = [handler("ReplicaService", {"GetStatus": lambda *_: status}), handler("LedgerService", calls)]
        server = grpc.server(ThreadPoolExecutor(4), handlers)
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        self.addCleanup(server.stop, None)
        return f"127.0.0.1:{port}"

    def test_a_grpc_error_from_a_feeds_callback_reaches_the_caller(self) -> None:
        page = api.ReadLogResponse(through_position=5).SerializeToString()
        with Client([self.replica(ReadLog=lambda *_: page)], deadline=60) as client, self.assertRaises(grpc.RpcError):
            list(client.read_log(on_progress=mock.Mock(side_effect=grpc.RpcError)))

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

    def test_an_older_replicas_refusal_says_nothing_of_an_earlier_attempt(self) -> None:
        """Bug S433."""
        attempts = []

        def lose_the_first_answer(request: bytes, context: grpc.ServicerContext) -> bytes:
            attempts.append(request)
            if len(attempts) == 1:
                context.abort(grpc.StatusCode.UNAVAILABLE, "scripted")
            return answer_to(request, first_position=9, outcomes=[api.OUTCOME_ACCEPTED])

        def refuse(_: bytes, context: grpc.ServicerContext) -> bytes:
            why = "Transfer has a field that this replica's release does not know"
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, why)

        newer, older = self.replica(CreateTransfers=lose_the_first_answer), self.replica(CreateTransfers=refuse)
        with Client([newer, older], in_order=True, deadline=60, attempt_timeout=30) as client:
            with self.assertRaises(mendlog.OutcomeUnknown) as unknown:
                client.pay(mendlog.transfer(1, 2, 5))
            self.assertEqual([it.position for it in client.resolve(unknown.exception)], [9])
        with Client([older], deadline=60, attempt_timeout=30) as client, self.assertRaises(mendlog.Invalid):
            client.pay(mendlog.transfer(1, 2, 5))

    def test_a_repeat_is_unknown_until_some_replica_can_explain_it(self) -> None:
        for outcome in api.OUTCOME_DUPLICATE_ID, api.OUTCOME_TOO_OLD:

            def saying(*repeats: api.Repeat, outcome: api.Outcome = outcome) -> str:
                fields = {"first_position": 7, "outcomes": [outcome], "repeats": repeats}
                return self.replica(CreateTransfers=lambda request, _: answer_to(request, **fields))

            # The first is of release 0.5.
            addresses = [saying(), saying(api.Repeat(kind=api.REPEAT_KIND_UNKNOWN))]
            with Client(addresses, deadline=1) as client, self.assertRaises(mendlog.OutcomeUnknown) as raised:
                client.pay(mendlog.transfer(1, 2, 5))

            paid = api.Repeat(kind=api.REPEAT_KIND_SAME, first_outcome=api.OUTCOME_ACCEPTED, first_position=3)
            with Client([*addresses, saying(paid)], in_order=True, deadline=60) as client:
                self.assertEqual(client.resolve(raised.exception), [(3, api.OUTCOME_ACCEPTED, True)])

    def test_an_answer_to_another_request_is_no_answer(self) -> None:
        right = {"first_position": 7, "outcomes": [api.OUTCOME_ACCEPTED]}

        def saying(fields: dict[str, Any]) -> str:
            return self.replica(CreateTransfers=lambda request, _: answer_to(request, **right | fields))

        faults: list[dict[str, Any]] = [
            {"client_id": "0b9d6f3a-8e21-4d7c-b5a4-91c3e7f20d68"},
            {"request_number": 99},
            {"outcomes": []},
            {"outcomes": [api.OUTCOME_ACCEPTED] * 2},
            {"moved": [1, 1]},
            {"repeats": [api.Repeat(index=1, kind=api.REPEAT_KIND_CONFLICT)]},
        ]
        for fault in faults:
            with self.subTest(fault):
                with Client([saying(fault)], deadline=1) as client, self.assertRaises(mendlog.OutcomeUnknown) as raised:
                    client.pay(mendlog.transfer(1, 2, 5))
                with Client([saying(fault), saying({"first_position": 3})], in_order=True, deadline=60) as client:
                    self.assertEqual(client.resolve(raised.exception), [(3, api.OUTCOME_ACCEPTED, False)])

    def test_an_approval_that_no_replica_explains_is_unknown(self) -> None:
        unknown = api.Repeat(kind=api.REPEAT_KIND_UNKNOWN)
        for outcome, repeats in (api.OUTCOME_TOO_OLD, []), (api.OUTCOME_DUPLICATE_ID, [unknown]):

            def approve(request: bytes, _: object, fields: Any = {"outcomes": [outcome], "repeats": repeats}) -> bytes:
                asked = api.ApproveRequest.FromString(request)
                name: Any = {"client_id": asked.client_id, "request_number": asked.request_number}
                return api.WriteResponse(**name, **fields).SerializeToString()

            with Client([self.replica(Approve=approve)], deadline=1) as client, self.assertRaises(mendlog.OutcomeUnknown):
                client.approve(api.Proposal(position=5, count=1))

    def test_a_replica_that_would_ignore_a_field_is_not_sent_it(self) -> None:
        def accept(request: bytes, _: object) -> bytes:
            return answer_to(request, first_position=7, outcomes=[api.OUTCOME_ACCEPTED])

        with Client([self.replica("0.4.0 (abc)", CreateTransfers=accept)], deadline=60) as client:
            self.assertRaises(mendlog.Precondition, client.pay, mendlog.firm_hold(1, 2, 5, timeout_seconds=9))
            self.assertRaises(mendlog.Precondition, client.open_holds, incoming=True)
            self.assertEqual(client.pay(mendlog.transfer(1, 2, 5)), 7)

    def test_a_repeat_that_is_in_doubt_is_not_final_and_is_not_sent_again(self) -> None:
        doubt = api.Repeat(kind=api.REPEAT_KIND_UNKNOWN, first_position=3, first_outcome=api.OUTCOME_ACCEPTED)

        def answer(request: bytes, _: object) -> bytes:
            return answer_to(request, first_position=7, outcomes=[api.OUTCOME_DUPLICATE_ID], repeats=[doubt])

        with Client([self.replica(CreateTransfers=answer)], deadline=60) as client:
            self.assertRaises(mendlog.Precondition, client.pay, mendlog.transfer(1, 2, 5))

    def test_a_write_is_resolved_in_its_clients_incarnation(self) -> None:
        def fence(request: bytes, context: grpc.ServicerContext) -> bytes:
            if api.CreateTransfersRequest.FromString(request).incarnation != 7:
                context.abort(grpc.StatusCode.FAILED_PRECONDITION, "fenced")
            return answer_to(request, first_position=9, outcomes=[api.OUTCOME_ACCEPTED])

        lost = self.replica(CreateTransfers=lambda _, context: context.abort(grpc.StatusCode.UNAVAILABLE, "scripted"))
        with Client([lost, self.replica(CreateTransfers=fence)], in_order=True, deadline=60) as client:
            with self.assertRaises(mendlog.OutcomeUnknown) as raised:
                client.pay(mendlog.transfer(1, 2, 5))
            self.assertRaises(mendlog.OutcomeUnknown, client.resolve, raised.exception)
            self.assertEqual(client.in_incarnation(7).resolve(raised.exception), [(9, api.OUTCOME_ACCEPTED, False)])

    def test_a_later_payment_under_an_id_is_not_taken_for_the_one_with_the_given_date(self) -> None:
        day, id = 86_400 * 10**9, "0b9d6f3a-8e21-4d7c-b5a4-91c3e7f20d68"
        date = 20_000 * day

        def use(position: int, dated: int, logged: int) -> api.Entry:
            transfer = api.Transfer(id=id, created_at=dated)
            return api.Entry(position=position, time=logged, outcome=api.OUTCOME_ACCEPTED, transfer=transfer)

        def look_up(request: bytes, _: object) -> bytes:
            asked = api.GetTransfersRequest.FromString(request)
            found = api.GetTransfersResponse(window_start=date + 4 * day, forgotten=api.ForgottenIds(epochs=1))
            if asked.include_kept:
                found.entries.append(use(9, date + 5 * day, date + 5 * day))
            elif asked.since <= date + 3 * day <= asked.until:
                found.entries.append(use(3, date, date + 3 * day))
            return found.SerializeToString()

        def returnable(request: bytes, _: object) -> bytes:
            position = api.GetReturnableRequest.FromString(request).payment_position
            return api.GetReturnableResponse(original=api.Original(position=position)).SerializeToString()

        with Client([self.replica(GetTransfers=look_up, GetReturnable=returnable)], deadline=60) as client:
            self.assertEqual(client.returnable_by_id(id, sender=1, date=date).original.position, 3)
