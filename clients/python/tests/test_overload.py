"""Tests that the client stays with a replica that queues or rate-limits it, and reports a replica's reason."""

import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL
from unittest import mock

import grpc
from cluster import Cluster

import mendlog
from mendlog import Client
from mendlog.v1 import ledger_pb2 as api


class OverloadTest(unittest.TestCase):
    def setUp(self) -> None:
        self.heard: list[int] = []

    def replica(self, index: int, before_answer: Callable[[grpc.ServicerContext], None]) -> str:
        """The address of a fake healthy backup, since a real one cannot be overloaded on demand."""

        def status(_: bytes, __: grpc.ServicerContext) -> bytes:
            return api.GetStatusResponse(role=api.ROLE_BACKUP).SerializeToString()

        def write(request: bytes, context: grpc.ServicerContext) -> bytes:
            self.heard.append(index)
            before_answer(context)
            asked = api.CreateTransfersRequest.FromString(request)
            answer = api.WriteResponse(first_position=1, outcomes=[api.OUTCOME_ACCEPTED])
            answer.client_id, answer.request_number = asked.client_id, asked.request_number
            return answer.SerializeToString()

        def read_log(_: bytes, context: grpc.ServicerContext) -> bytes:
            self.heard.append(index)
            before_answer(context)
            return b""

        def handler(
            service: str, method: str, serve: Callable[[bytes, grpc.ServicerContext], bytes]
        ) -> grpc.GenericRpcHandler:
            methods: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
                method: grpc.unary_unary_rpc_method_handler(serve)
            }
            return grpc.method_handlers_generic_handler(f"mendlog.v1.{service}", methods)

        handlers = [
            handler("ReplicaService", "GetStatus", status),
            handler("LedgerService", "CreateTransfers", write),
            handler("LedgerService", "GetTransfers", lambda *_: b""),
            handler("LedgerService", "ReadLog", read_log),
        ]
        server = grpc.server(ThreadPoolExecutor(4), handlers)
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        self.addCleanup(server.stop, None)
        return f"127.0.0.1:{port}"

    def pay(self, before_first_answers: Callable[[grpc.ServicerContext], None]) -> None:
        addresses = [self.replica(0, before_first_answers), self.replica(1, lambda _: None)]
        with Client(addresses, in_order=True, attempt_timeout=0.8) as client:
            client.pay(mendlog.transfer(1, 2, 5))

    def pay_twice(self, *first_delays: float | None) -> None:
        """Each replica delays its first answer for so long. With None, it refuses its first write."""

        def delay_first(index: int) -> Callable[[grpc.ServicerContext], None]:
            def before_answer(context: grpc.ServicerContext) -> None:
                if self.heard.count(index) == 1:
                    delay = first_delays[index]
                    if delay is None:
                        context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "over its limit")
                    time.sleep(delay)

            return before_answer

        addresses = [self.replica(index, delay_first(index)) for index in range(len(first_delays))]
        with Client(addresses, in_order=True, attempt_timeout=0.8) as client:
            for _ in range(2):
                client.pay(mendlog.transfer(1, 2, 5))

    def test_a_write_that_every_replica_queues_is_hedged_at_most_once_and_moves_no_client(self) -> None:
        self.pay_twice(1.2, 1.2, 1.2)
        self.assertIn(sorted(self.heard), ([0, 0], [0, 0, 1]))

    @mock.patch("mendlog._route.MAX_QUEUED", 60)
    def test_a_healthy_replica_is_left_for_one_that_answers_a_hedge_sooner(self) -> None:
        self.pay_twice(5, 0)
        self.assertEqual(self.heard, [0, 1, 1])

    def test_a_replica_that_looks_healthy_but_does_not_answer_is_left_although_the_hedge_fails(self) -> None:
        self.pay_twice(3, None)
        self.assertEqual(self.heard, [0, 1, 1, 1])

    def test_quick_refusals_by_a_rate_limit_do_not_move_a_client(self) -> None:
        def refuse_six_times(context: grpc.ServicerContext) -> None:
            if len(self.heard) <= 6:
                context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "over its limit")

        self.pay(refuse_six_times)
        self.assertEqual(self.heard, [0] * 7)

    def test_a_read_of_the_log_that_a_healthy_replica_keeps_refusing_slowly_ends_at_its_deadline(self) -> None:
        def refuse_slowly(context: grpc.ServicerContext) -> None:
            # The fourth refusal comes over two seconds after the first. A client that asks again is given an end.
            if len(self.heard) <= 4:
                time.sleep(0.9)
                context.abort(grpc.StatusCode.UNAVAILABLE, "the archive is slow")

        with Client([self.replica(0, refuse_slowly)], deadline=2) as client, self.assertRaises(mendlog.Unavailable):
            list(client.read_log())

    def test_without_a_quorum_the_error_has_a_replicas_reason(self) -> None:
        with Cluster() as cluster, Client(cluster.addresses, deadline=2) as client:
            cluster.primary()
            cluster.signal(SIGKILL, 0, 1, 2)
            for _ in range(30):
                with self.assertRaises((mendlog.Unavailable, mendlog.OutcomeUnknown)) as raised:
                    client.pay(mendlog.transfer(1, 2, 5))
                if "are in touch" in str(raised.exception):
                    return
            self.fail(raised.exception)
