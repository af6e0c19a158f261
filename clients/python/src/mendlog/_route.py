"""Which replica a client talks to, how long it waits there, and when it moves on.

Any replica takes any call, so a client stays where it is until an error or a silence, and then takes the
next address. Moving needlessly is safe, since a write that is sent twice runs once. A connection that
was only slow is kept for the next stay, so that a struggling cluster is not also dialled again and again.
"""

import os
import random
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import grpc
from google.protobuf.message import Message
from grpc import StatusCode

from mendlog._errors import Denied, Error, Invalid, NotFound, StaleCursor, Unavailable
from mendlog.v1 import ledger_pb2 as api

Answer = TypeVar("Answer", bound=Message)

LEDGER = "/mendlog.v1.LedgerService/"
# A replica promises an answer or an error within 5 s.
MAX_PATIENCE = 6.0
PATIENCE_PER_ITEM = 50e-6
# Each entry that is looked up may be a read from disk, and leaving a slow replica throws that work away.
ITEMS_PER_ENTRY = 10
# A bank's share and its rate limits are the same at every replica. But one replica may have a poor link or be
# short of memory, so it is left once it has done nothing but refuse for this long.
MAX_OVERLOADED = 3.0
# A write may wait 750 ms at its replica and as long again at the primary, before it runs or is refused. A copy
# sent meanwhile would only join the same queues.
MAX_QUEUED = 1.75
# Every replica would say the same, and nothing ran.
FINAL: dict[StatusCode, type[Error]] = {
    StatusCode.INVALID_ARGUMENT: Invalid,
    StatusCode.ALREADY_EXISTS: Invalid,
    StatusCode.NOT_FOUND: NotFound,
    StatusCode.FAILED_PRECONDITION: StaleCursor,
    StatusCode.PERMISSION_DENIED: Denied,
}


@dataclass(frozen=True)
class Tls:
    """PEM files: the cluster's CA, and the caller's certificate and key."""

    ca: str | os.PathLike[str]
    cert: str | os.PathLike[str]
    key: str | os.PathLike[str]


class Silent(Exception):
    """A write has had no answer, and the replica does not show that it is only queued."""


class Link:
    """One stay at one replica. Its connection closes when no link and no call has it."""

    def __init__(
        self, address: str, credentials: grpc.ChannelCredentials | None, kept: grpc.Channel | None = None
    ) -> None:
        self.address = address
        self.greeted = False
        # Why the replica refuses writes, if its last status said that it does.
        self.trouble = ""
        # In gRPC's shared pool, a new channel would inherit an old one's long wait before dialling again.
        options = [("grpc.use_local_subchannel_pool", 1)]
        if kept is not None:
            self.channel = kept
        elif credentials is None:
            self.channel = grpc.insecure_channel(address, options)
        else:
            self.channel = grpc.secure_channel(address, credentials, options)

    def greet(self, timeout: float) -> None:
        """Nothing is written to a replica that has not answered, so that "nothing ran" can be known."""
        if not self.greeted:
            self.role(timeout)
            self.greeted = True

    def role(self, timeout: float) -> int:
        """Asks for the replica's status, and keeps its trouble."""
        status = self.call(
            "/mendlog.v1.ReplicaService/GetStatus", api.GetStatusRequest(), api.GetStatusResponse, timeout
        )
        self.trouble = status.trouble
        return status.role

    def is_serving(self, timeout: float) -> bool:
        """Whether it leads or follows, and knows of no reason to refuse writes."""
        try:
            return self.role(timeout) in (api.ROLE_PRIMARY, api.ROLE_BACKUP) and not self.trouble
        except grpc.RpcError:
            return False

    def write(
        self, method: str, request: Message, answer: type[Answer], patience: float, due: float
    ) -> Answer:
        """Like `call`, but it waits beyond its patience for as long as the write may be queued."""
        send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self.channel.unary_unary(method)
        now = time.monotonic()
        sent = send.future(request.SerializeToString(), timeout=min(max(patience, MAX_QUEUED), due - now))
        leave_at = now + patience
        try:
            while True:
                with suppress(grpc.FutureTimeoutError):
                    return answer.FromString(sent.result(max(0, leave_at - patience / 2 - time.monotonic())))
                if not self.is_serving(min(leave_at, due) - time.monotonic()):
                    return answer.FromString(sent.result(max(0, leave_at - time.monotonic())))
                leave_at += patience / 2
        except (grpc.FutureTimeoutError, grpc.FutureCancelledError) as error:
            raise Silent from error
        finally:
            sent.cancel()

    def call(self, method: str, request: Message, answer: type[Answer], timeout: float) -> Answer:
        send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self.channel.unary_unary(method)
        return answer.FromString(send(request.SerializeToString(), timeout=timeout))


class Route:
    def __init__(self, addresses: Sequence[str], tls: Tls | None, deadline: float, patience: float) -> None:
        self.addresses = addresses
        self.deadline = deadline
        self.patience = patience
        # A moving average of how long answers take.
        self.pace = 0.0
        self._credentials = None
        if tls is not None:
            pems = (Path(file).read_bytes() for file in (tls.ca, tls.key, tls.cert))
            self._credentials = grpc.ssl_channel_credentials(*pems)
        self._lock = threading.Lock()
        self._moves = 0
        self._closed = False
        self._kept: dict[str, grpc.Channel] = {}
        self.link = Link(addresses[0], self._credentials)

    def leave(self, failed: Link, keep: bool) -> None:
        """Many calls see one link fail, and only the first of them moves the client."""
        with self._lock:
            if self.link is failed and not self._closed:
                self._moves += 1
                if keep:
                    self._kept[failed.address] = failed.channel
                address = self.addresses[self._moves % len(self.addresses)]
                self.link = Link(address, self._credentials, self._kept.pop(address, None))

    def close(self) -> None:
        with self._lock:
            self._closed = True
            for channel in (self.link.channel, *self._kept.values()):
                channel.close()


class Attempts:
    """One call's tries, from now until its deadline."""

    def __init__(self, route: Route, items: int = 0) -> None:
        self.route = route
        self.least_patience = route.patience + PATIENCE_PER_ITEM * items
        self.may_have_run = False
        self.restart()

    def restart(self) -> None:
        self.due = time.monotonic() + self.route.deadline
        self.failures = self.silences = self.overloads = self.distrusts_in_a_row = 0
        self.overloaded_since: float | None = None
        # A replica's own reason, which says more than a silence or a refused connection does.
        self.reason = ""

    def patience(self) -> float:
        patience = max(self.least_patience, 4 * self.route.pace) * 1.5 ** min(self.silences, 16)
        return min(max(min(patience, MAX_PATIENCE), self.least_patience), self.due - time.monotonic())

    def call(self, method: str, request: Message, answer: type[Answer]) -> Answer:
        while True:
            link, sent = self.route.link, False
            try:
                link.greet(self.patience())
                sent, began = True, time.monotonic()
                if answer is api.WriteResponse:
                    answered = link.write(LEDGER + method, request, answer, self.patience(), self.due)
                else:
                    answered = link.call(LEDGER + method, request, answer, self.patience())
                self.route.pace += (time.monotonic() - began - self.route.pace) / 8
                return answered
            except grpc.RpcError as error:
                code, details = error.code(), error.details()
            except Silent:
                code, details = StatusCode.DEADLINE_EXCEEDED, "it did not answer"
            except ValueError as closed:
                raise Unavailable("the client is closed") from closed
            self.may_have_run |= sent and code not in FINAL and code != StatusCode.UNAUTHENTICATED
            self.failed(link, code, details)

    def failed(self, link: Link, code: StatusCode, details: str | None) -> None:
        """Moves on and pauses as the failure calls for, or raises if there is no use in trying again."""
        if code in FINAL:
            raise FINAL[code](details)
        replicas = len(self.route.addresses)
        self.distrusts_in_a_row = self.distrusts_in_a_row + 1 if code == StatusCode.UNAUTHENTICATED else 0
        if code == StatusCode.RESOURCE_EXHAUSTED:
            self.overloads += 1
            self.overloaded_since = self.overloaded_since or time.monotonic()
            pauses, move = self.overloads, time.monotonic() - self.overloaded_since >= MAX_OVERLOADED
            self.reason = f"{link.address}: {details}"
        else:
            if link.trouble:
                self.reason = f"{link.address}: {details}; its status says: {link.trouble}"
            self.failures += 1
            self.silences += code == StatusCode.DEADLINE_EXCEEDED
            # Each replica gets its turn at once, and each full round earns a longer pause.
            pauses, move = 0 if self.failures % replicas else self.failures // replicas, True
        if move:
            self.overloaded_since = None
            slow = code in (StatusCode.DEADLINE_EXCEEDED, StatusCode.RESOURCE_EXHAUSTED)
            self.route.leave(link, keep=slow and link.greeted)

        if self.distrusts_in_a_row >= replicas:
            raise Denied(f"{link.address}: {details}")
        if pauses:
            pause = min(0.005 * 2 ** min(pauses, 8), 0.25) * random.uniform(0.5, 1)
            time.sleep(max(0, min(pause, self.due - time.monotonic())))
        if time.monotonic() >= self.due:
            reason = self.reason or f"{link.address}: {details}"
            raise Unavailable(f"no answer from the cluster: {reason}")
