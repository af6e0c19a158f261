"""Tests that ordinary programs end, and that a stalled name server does not hold a call."""

import pickle
import socket
import subprocess
import sys
import threading
import unittest
from typing import Any
from unittest import mock

from cluster import Cluster

import mendlog
from mendlog import Client
from mendlog.v1 import ledger_pb2 as api

FOLLOWER = """
import sys, threading, time, mendlog

client = mendlog.Client(sys.argv[1], deadline=60)
client.create_accounts([mendlog.Account(id=1, bank=1, currency="GBP")])
feed = client.read_log(follow=True)
next(feed)
threading.Thread(target=lambda: list(feed), daemon=True).start()
time.sleep(1)
"""


class HangsTest(unittest.TestCase):
    def test_every_error_can_be_passed_from_a_worker_process_to_its_parent(self) -> None:
        request = api.CreateTransfersRequest(request_number=7, transfers=[mendlog.transfer(1, 2, 5)])
        for error in (
            mendlog.Refused(3, api.OUTCOME_INSUFFICIENT_FUNDS),
            mendlog.IdConflict("an ID"),
            mendlog.TooOld("an ID"),
            mendlog.OutcomeUnknown(request, mendlog.Unavailable("silence")),
            mendlog.Unavailable("silence"),
        ):
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((type(copy), str(copy), vars(copy)), (type(error), str(error), vars(error)))

    def test_a_follower_in_a_daemon_thread_does_not_keep_the_process_alive(self) -> None:
        with Cluster(replicas=1) as cluster:
            subprocess.run([sys.executable, "-c", FOLLOWER, cluster.addresses[0]], check=True, timeout=90)

    def test_the_neighbour_of_a_silent_replica_is_not_waited_for(self) -> None:
        with Cluster(replicas=1) as cluster:
            site = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
            for silent in site:
                self.addCleanup(silent.close)
            addresses = [*(f"127.0.0.1:{it.getsockname()[1]}" for it in site), *cluster.addresses]
            # The deadline would pass during a second silence.
            with Client(addresses, attempt_timeout=3, deadline=7, in_order=True) as client:
                client.accounts([1])

    def test_a_call_fails_over_while_a_name_is_still_being_resolved(self) -> None:
        resolve = socket.getaddrinfo
        answered, gave_up = threading.Event(), threading.Event()
        self.addCleanup(answered.set)

        def stall(host: str, *rest: Any, **options: Any) -> Any:
            if host != "ledger-0.invalid":
                return resolve(host, *rest, **options)
            answered.wait(60)
            gave_up.set()
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

        with Cluster(tls=True, replicas=1) as cluster, mock.patch("socket.getaddrinfo", stall):
            addresses = ["ledger-0.invalid:7400", *cluster.addresses]
            with Client(addresses, tls=cluster.tls("operator"), deadline=50, in_order=True) as client:
                client.accounts([1])
            self.assertFalse(gave_up.is_set())
