"""Replica selection and retries: which replica a client uses, how long it waits there, and when it switches.

Any replica accepts any call, so a client stays with one until an error or a timeout, and then tries the next
address. A needless switch is safe, because a write that is sent twice runs once. A connection that was only slow is
kept for reuse, so that a struggling cluster is not also flooded with new connections. A replica that answers, but
slowly, is found out by a `Hedge`.
"""

import random
import re
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from concurrent.futures import TimeoutError as FutureTimeout
from contextlib import suppress
from typing import TypeVar

import grpc
from google.protobuf.message import Message
from grpc import StatusCode

from mendlog._compact import BINARY_IDS_LEVEL, with_binary_ids
from mendlog._errors import Denied, Error, Invalid, NotFound, Precondition, Unavailable
from mendlog._hedge import HedgeBudget
from mendlog._tls import Credentials, Tls
from mendlog.v1 import ledger_pb2 as api

Answer = TypeVar("Answer", bound=Message)

LEDGER = "/mendlog.v1.LedgerService/"
# The longest timeout for one attempt. A replica promises an answer or an error within 5 s.
MAX_ATTEMPT_TIMEOUT = 6.0
TIMEOUT_PER_ITEM = 50e-6
# A looked-up entry counts as this many items in a timeout. Each may need a disk read, and switching replicas
# would discard that work.
ITEMS_PER_ENTRY = 10
# The extra seconds that an attempt to fetch a proof is given. Replicas sign about once a second, and a client
# that left a healthy replica meanwhile would delay its own payments.
SIGNING_WAIT = 2.0
# How long a replica may do nothing but report overload before the client leaves it. Rate limits are the same
# at every replica, but one replica may have a poor link or be short of memory.
MAX_OVERLOADED = 3.0
# The longest that a write can be queued: 750 ms at its replica and as long again at the primary, with a
# margin. Resending it sooner would only add a copy to the same queues.
MAX_QUEUED = 1.75
# The largest answer. A look-up of 10,000 IDs that several senders have used can pass gRPC's default of 4 MiB.
MAX_ANSWER_BYTES = 64 << 20
# A hedge wins if its answer leads by this share of the attempt timeout.
HEDGE_LEAD = 0.25
# A replica is slow to open after this share of the attempt timeout. A status never waits for a fail-over.
SLOW_OPEN = 0.25
# The highest number of a field of a transfer that every release knows.
LAST_FIELD_OF_LEVEL_3 = api.Transfer.REASON_FIELD_NUMBER
# The errors that every replica would give, and after which nothing ran. They are not retried.
FINAL: dict[StatusCode, type[Error]] = {
    StatusCode.INVALID_ARGUMENT: Invalid,
    StatusCode.ALREADY_EXISTS: Invalid,
    StatusCode.NOT_FOUND: NotFound,
    StatusCode.FAILED_PRECONDITION: Precondition,
    StatusCode.PERMISSION_DENIED: Denied,
}


class Untrusted(Exception):
    """The replica or the client refused the other's certificate."""


class Silent(Exception):
    """A handshake timed out. Or a write did, and the replica's status does not suggest that it is merely queued."""


def status_of(error: grpc.RpcError | Silent | Untrusted) -> tuple[StatusCode, str]:
    """A failed attempt, as a gRPC status code and its message."""
    if isinstance(error, Silent):
        return StatusCode.DEADLINE_EXCEEDED, "it did not answer"
    if isinstance(error, Untrusted):
        return StatusCode.UNAUTHENTICATED, str(error)
    return error.code(), error.details() or ""


class Link:
    """One period of using a replica. Its connection closes when no link or call refers to it."""

    def __init__(self, address: str, credentials: Credentials | None, kept: grpc.Channel | None = None) -> None:
        self.address = address
        # The credentials, until the replica is known to accept them.
        self._unchecked = credentials if kept is None else None
        self._handshake = threading.Lock()
        self.has_answered = False
        # A link to the next replica, if this one has been slow to open.
        self.next: Link | None = None
        # The problem that the replica reported in its last status, if any.
        self.trouble = ""
        self.takes_binary_ids = False
        self.ignores_unknown_fields = False
        # Use a private pool. In gRPC's shared one, a new channel would inherit an old one's reconnection
        # back-off.
        options = [("grpc.use_local_subchannel_pool", 1), ("grpc.max_receive_message_length", MAX_ANSWER_BYTES)]
        if kept is not None:
            self.channel = kept
        elif credentials is None:
            self.channel = grpc.insecure_channel(address, options)
        else:
            self.channel = grpc.secure_channel(address, credentials.for_grpc, options)

    def check_certificates(self, timeout: float) -> None:
        """Checks once that each side accepts the other's certificate. Threads take turns, so they share a success."""
        due = time.monotonic() + timeout
        if not self._handshake.acquire(timeout=max(timeout, 0)):
            raise Silent
        try:
            if self._unchecked and (refusal := self._unchecked.refusal(self.address, due - time.monotonic())):
                raise Untrusted(refusal)
            self._unchecked = None
        except TimeoutError as error:
            raise Silent from error
        finally:
            self._handshake.release()

    def check_status(self, timeout: float) -> None:
        """Checks once that the replica answers. No write is sent before that, so an outage gives "nothing ran"."""
        if not self.has_answered:
            self.status(timeout)
            self.has_answered = True

    def open_in_background(self, timeout: float) -> "Future[None]":
        """Makes both of those checks on another thread."""
        opened: Future[None] = Future()

        def run() -> None:
            try:
                self.check_certificates(timeout)
                self.check_status(timeout)
            except Exception as error:
                opened.set_exception(error)
            else:
                opened.set_result(None)

        threading.Thread(target=run, daemon=True).start()
        return opened

    def status(self, timeout: float) -> api.GetStatusResponse:
        """Fetches the replica's status, and stores its `trouble` text."""
        status = self.call(
            "/mendlog.v1.ReplicaService/GetStatus", api.GetStatusRequest(), api.GetStatusResponse, timeout
        )
        self.trouble = status.trouble
        self.takes_binary_ids = status.level >= BINARY_IDS_LEVEL
        self.ignores_unknown_fields = bool(re.match(r"0\.[0-4]\.", status.version))
        return status

    def check_understood(self, request: Message) -> None:
        """Fails if the replica would ignore a field of the request, and so run another one and report success."""
        if not self.ignores_unknown_fields:
            return
        fields = (field for transfer in getattr(request, "transfers", ()) for field, _ in transfer.ListFields())
        if getattr(request, "incoming", False) or any(it.number > LAST_FIELD_OF_LEVEL_3 for it in fields):
            raise Precondition(
                f"{self.address} runs a release from before 0.5.0, which would ignore part of this request; "
                "upgrade the replicas first"
            )

    def encode(self, request: Message) -> bytes:
        """A write's bytes, in the shortest form that the replica understands."""
        if self.takes_binary_ids and isinstance(request, api.CreateTransfersRequest):
            request = with_binary_ids(request)
        return request.SerializeToString()

    def is_serving(self, timeout: float) -> bool:
        """Whether the replica is a primary or a backup, and reports no problem."""
        try:
            return self.status(timeout).role in (api.ROLE_PRIMARY, api.ROLE_BACKUP) and not self.trouble
        except grpc.RpcError:
            return False

    def write(self, method: str, request: bytes, timeout: float, due: float, hedge: "Hedge") -> bytes:
        """Like `call`, but hedges, and extends the timeout while the replica is healthy and the write may be queued."""
        now = time.monotonic()
        sent = self.send(method, request, min(max(timeout, MAX_QUEUED), due - now))
        leave_at = now + timeout
        try:
            while True:
                with suppress(grpc.FutureTimeoutError):
                    return hedge.first_answer(sent, leave_at - timeout / 2)
                if not self.is_serving(min(leave_at, due) - time.monotonic()):
                    return hedge.first_answer(sent, leave_at)
                leave_at += timeout / 2
        except (grpc.FutureTimeoutError, grpc.FutureCancelledError) as error:
            raise Silent from error
        finally:
            sent.cancel()

    def send(self, method: str, request: bytes, timeout: float) -> "grpc.Future[bytes]":
        send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self.channel.unary_unary(method)
        return send.future(request, timeout=timeout)

    def call(self, method: str, request: Message, answer: type[Answer], timeout: float) -> Answer:
        send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self.channel.unary_unary(method)
        return answer.FromString(send(request.SerializeToString(), timeout=timeout))


class Route:
    """The link in use, and the connections that are kept for reuse. All of a client's calls share it."""

    def __init__(
        self, addresses: Sequence[str], tls: Tls | None, deadline: float, attempt_timeout: float
    ) -> None:
        self.addresses = addresses
        self.deadline = deadline
        self.attempt_timeout = attempt_timeout
        # A moving average of how long answers take.
        self.latency = 0.0
        self._credentials = None if tls is None else Credentials(tls)
        self._lock = threading.Lock()
        self._moves = 0
        self._hedges = HedgeBudget(attempt_timeout, len(addresses) - 1)
        self.closed = False
        self._kept: dict[str, grpc.Channel] = {}
        self.link = Link(addresses[0], self._credentials)

    def leave(self, failed: Link, keep: bool) -> None:
        """Switches to the next replica. Many calls may see one link fail, and only the first causes a switch."""
        with self._lock:
            if self.link is failed and not self.closed:
                self._moves += 1
                if keep:
                    self._kept[failed.address] = failed.channel
                address = self.addresses[self._moves % len(self.addresses)]
                if failed.next and failed.next.has_answered:
                    self._kept[failed.next.address] = failed.next.channel
                self.link = Link(address, self._credentials, self._kept.pop(address, None))

    def link_after(self, slow: Link) -> Link | None:
        """The link to the replica after `slow`, which all calls share. None if `slow` has been left, or is alone."""
        with self._lock:
            if self.link is not slow or self.closed or len(self.addresses) == 1:
                return None
            if slow.next is None:
                address = self.addresses[(self._moves + 1) % len(self.addresses)]
                slow.next = Link(address, self._credentials, self._kept.get(address))
            return slow.next

    def choose_rival(self, slow: Link) -> Link | None:
        """A new link to another replica, if `slow` is in use and the budget allows a hedge."""
        with self._lock:
            if self.link is slow and not self.closed and (places := self._hedges.take(time.monotonic())):
                return Link(self.addresses[(self._moves + places) % len(self.addresses)], self._credentials)
        return None

    def prefer(self, rival: Link, slow: Link) -> None:
        """Switches to a rival that has won a hedge."""
        with self._lock:
            if self.link is slow and not self.closed:
                self._hedges.reward()
                self._moves = self.addresses.index(rival.address)
                self._kept[slow.address] = slow.channel
                self._kept.pop(rival.address, None)
                self.link = rival

    def close(self) -> None:
        with self._lock:
            self.closed = True
            for channel in (self.link.channel, *self._kept.values()):
                channel.close()


class Hedge:
    """Sends one write to a second replica once `delay` has passed, and switches to that if it is clearly faster."""

    def __init__(self, route: Route, slow: Link, method: str, request: Message, delay: float) -> None:
        self._route, self._slow, self._method, self._request = route, slow, method, request
        self._due: float | None = time.monotonic() + delay
        # Once the copy is under way: the end of the first attempt, and the rival's answer if it wins.
        self._race: tuple[Future[bytes], Future[bytes]] | None = None

    @property
    def may_have_run(self) -> bool:
        return self._race is not None

    def first_answer(self, sent: "grpc.Future[bytes]", until: float) -> bytes:
        """Like `sent.result`, with a limit of `until` on the monotonic clock, but the rival may answer instead."""
        if self._due is not None and self._due < until:
            with suppress(grpc.FutureTimeoutError):
                return sent.result(max(0, self._due - time.monotonic()))
            self._due = None
            if rival := self._route.choose_rival(self._slow):
                ended, won = self._race = Future(), Future()
                sent.add_done_callback(lambda _: ended.set_result(b""))
                threading.Thread(target=self._run, args=(rival, ended, won), daemon=True).start()
        if self._race:
            wait(self._race, max(0, until - time.monotonic()), FIRST_COMPLETED)
            if self._race[1].done():
                return self._race[1].result()
        return sent.result(max(0, until - time.monotonic()))

    def _run(self, rival: Link, ended: "Future[bytes]", won: "Future[bytes]") -> None:
        # A channel that has been closed raises ValueError.
        with suppress(grpc.RpcError, grpc.FutureCancelledError, Silent, Untrusted, Precondition, ValueError):
            # During a change of primary, every replica is slow.
            if not self._slow.is_serving(MAX_QUEUED):
                return
            rival.check_certificates(MAX_QUEUED)
            rival.check_status(MAX_QUEUED)
            rival.check_understood(self._request)
            if ended.done():
                return
            copy = rival.send(self._method, rival.encode(self._request), MAX_ATTEMPT_TIMEOUT)
            ended.add_done_callback(lambda _: copy.cancel())
            answer = copy.result()
            if not wait([ended], self._route.attempt_timeout * HEDGE_LEAD).done:
                self._route.prefer(rival, self._slow)
                won.set_result(answer)


def is_from_older_release(message: str) -> bool:
    """Whether a request that was called invalid may be taken by a replica of a later release. These words never change."""
    return message.endswith("has a field that this replica's release does not know")


class Attempts:
    """The retry state of one call, from now until its deadline."""

    def __init__(self, route: Route, items: int = 0) -> None:
        self.route = route
        self.least_timeout = route.attempt_timeout + TIMEOUT_PER_ITEM * items
        self.may_have_run = False
        self.records_latency = True
        self.restart()

    def restart(self) -> None:
        self.due = time.monotonic() + self.route.deadline
        self.failures = self.silences = self.overloads = self.untrusted_in_a_row = 0
        self.overloaded_since: float | None = None
        # The last error that a replica itself reported, which is more informative than a timeout.
        self.reason = ""

    def timeout(self) -> float:
        timeout = max(self.least_timeout, 4 * self.route.latency) * 1.5 ** min(self.silences, 16)
        return min(max(min(timeout, MAX_ATTEMPT_TIMEOUT), self.least_timeout), self.due - time.monotonic())

    def open(self, link: Link) -> None:
        """Waits until the replica has answered a status call.

        Replicas tend to fail a site at a time. So after a silence, the next replica is tried too if this one is slow.
        This one then counts as silent if the other answers first.
        """
        if link.has_answered or not self.silences:
            link.check_certificates(self.timeout())
            return link.check_status(self.timeout())
        opened = link.open_in_background(self.timeout())
        if not wait([opened], self.route.attempt_timeout * SLOW_OPEN).done and (other := self.route.link_after(link)):
            wait([opened, other.open_in_background(self.timeout())], return_when=FIRST_COMPLETED)
            if other.has_answered and not opened.done():
                raise Silent
        try:
            return opened.result(max(0, self.due - time.monotonic()))
        except FutureTimeout as error:
            raise Silent from error

    def call(
        self, method: str, request: Message, answer: type[Answer], fault: Callable[[Answer], str | None] | None = None
    ) -> Answer:
        """Tries one replica after another. An answer in which `fault` finds one is treated as none."""
        while True:
            link, sent, hedge = self.route.link, False, None
            if self.route.closed:
                raise Unavailable("the client is closed")
            try:
                self.open(link)
                link.check_understood(request)
                sent, began = True, time.monotonic()
                if answer is api.WriteResponse:
                    encoded = link.encode(request)
                    hedge = Hedge(self.route, link, LEDGER + method, request, self.least_timeout)
                    answered = answer.FromString(link.write(LEDGER + method, encoded, self.timeout(), self.due, hedge))
                else:
                    answered = link.call(LEDGER + method, request, answer, self.timeout())
                if self.records_latency:
                    self.route.latency += (time.monotonic() - began - self.route.latency) / 8
                if fault is None or (details := fault(answered)) is None:
                    return answered
                code = StatusCode.UNAVAILABLE
            except (grpc.RpcError, Silent, Untrusted) as error:
                code, details = status_of(error)
            except ValueError as closed:
                # The channel may have been closed after the request went out, while its answer was awaited.
                self.may_have_run |= sent
                raise Unavailable("the client is closed") from closed
            self.may_have_run |= sent and code not in FINAL and code != StatusCode.UNAUTHENTICATED
            self.may_have_run |= hedge is not None and hedge.may_have_run
            self.failed(link, code, details)

    def call_for_proof(self, method: str, request: Message, answer: type[Answer]) -> Answer:
        """Like `call`, for a read that may wait for the replicas to sign a checkpoint."""
        self.least_timeout += SIGNING_WAIT
        # The wait for signatures must not lengthen other calls' timeouts.
        self.records_latency = False
        return self.call(method, request, answer)

    def failed(self, link: Link, code: StatusCode, details: str | None) -> None:
        """Handles a failure by switching replicas or backing off. Raises if retrying is useless."""
        if code == StatusCode.INVALID_ARGUMENT and link.takes_binary_ids:
            # gRPC reconnects unseen, so the address may now have an older release. Ask before the next call.
            link.has_answered = False
        if code == StatusCode.INVALID_ARGUMENT and is_from_older_release(details or ""):
            self.route.leave(link, keep=False)
        if code in FINAL:
            raise FINAL[code](details)
        replicas = len(self.route.addresses)
        self.untrusted_in_a_row = self.untrusted_in_a_row + 1 if code == StatusCode.UNAUTHENTICATED else 0
        if code == StatusCode.RESOURCE_EXHAUSTED:
            self.overloads += 1
            self.overloaded_since = self.overloaded_since or time.monotonic()
            pauses, move = self.overloads, time.monotonic() - self.overloaded_since >= MAX_OVERLOADED
            self.reason = f"{link.address}: {details}"
        else:
            if code == StatusCode.UNAUTHENTICATED:
                self.reason = f"{link.address}: {details}"
            elif link.trouble:
                self.reason = f"{link.address}: {details}; its status says: {link.trouble}"
            self.failures += 1
            self.silences += code == StatusCode.DEADLINE_EXCEEDED
            # Try each replica without delay, and back off for longer after each full round.
            pauses, move = 0 if self.failures % replicas else self.failures // replicas, True
        if move:
            self.overloaded_since = None
            slow = code in (StatusCode.DEADLINE_EXCEEDED, StatusCode.RESOURCE_EXHAUSTED)
            self.route.leave(link, keep=slow and link.has_answered)

        if self.untrusted_in_a_row >= replicas:
            raise Denied(f"{link.address}: {details}")
        if pauses:
            pause = min(0.005 * 2 ** min(pauses, 8), 0.25) * random.uniform(0.5, 1)
            time.sleep(max(0, min(pause, self.due - time.monotonic())))
        if time.monotonic() >= self.due:
            reason = self.reason or f"{link.address}: {details}"
            raise Unavailable(f"no answer from the cluster: {reason}")
