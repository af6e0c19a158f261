"""A stream of log entries that survives the failure of any replica.

An idle log and a frozen replica are both silent. So a silent replica is sent a linearizable read, which it can
answer only if it is up to date and can reach a quorum.
"""

import time
from collections.abc import Callable, Generator
from contextlib import closing
from uuid import uuid4

import grpc

from mendlog._compact import expand
from mendlog._errors import StaleCursor
from mendlog._route import LEDGER, Attempts, Route, Silent, Untrusted, status_of
from mendlog._threads import BackgroundReader
from mendlog.v1 import ledger_pb2 as api

QUIET = 0.5


def read_log(
    route: Route,
    request: api.ReadLogRequest,
    on_progress: Callable[[int], None] | None,
    on_incarnation: Callable[[int], None] | None,
) -> Generator[api.Entry, None, None]:
    """Reads the feed that `request` describes, and keeps the cursor in it up to date."""
    # The callbacks run outside `_pages`, which would take a gRPC error of theirs for the replica's.
    with closing(_pages(route, request)) as pages:
        for page in pages:
            if page.incarnation != request.incarnation:
                request.incarnation = page.incarnation
                if on_incarnation:
                    on_incarnation(page.incarnation)
            yield from page.entries
            if page.through_position > request.after_position:
                request.after_position = page.through_position
                if on_progress:
                    on_progress(page.through_position)


def _pages(route: Route, request: api.ReadLogRequest) -> Generator[api.ReadLogResponse, None, None]:
    """The feed's messages. After a failure it resumes from the cursor in `request`, which the caller moves."""
    attempts = Attempts(route)
    first_failure: float | None = None
    request.compact = True
    while True:
        link = route.link
        try:
            link.check_certificates(attempts.timeout())
        except (Silent, Untrusted) as error:
            attempts.failed(link, *status_of(error))
            continue
        start: grpc.UnaryStreamMultiCallable[bytes, bytes] = link.channel.unary_stream(LEDGER + "ReadLog")
        stream = start(request.SerializeToString())
        # gRPC cannot wait for a stream's next message with a timeout, so another thread does the waiting.
        messages = BackgroundReader(stream)
        try:
            while True:
                while not messages.wait(min(QUIET, route.deadline / 2)):
                    probe = api.GetTransfersRequest(ids=[str(uuid4())])
                    link.call(
                        LEDGER + "GetTransfers",
                        probe,
                        api.GetTransfersResponse,
                        QUIET + attempts.timeout(),
                    )
                    attempts.restart()
                if (message := messages.take()) is None:
                    break
                page = api.ReadLogResponse.FromString(message)
                yield expand(page) if request.compact else page
                attempts.restart()
                first_failure = None
            if not request.follow:
                return
            code, details = grpc.StatusCode.UNAVAILABLE, "it ended the feed"
        except grpc.RpcError as error:
            code, details = status_of(error)
        finally:
            stream.cancel()
            messages.close()
        if code == grpc.StatusCode.INVALID_ARGUMENT and request.compact:
            # Release 0.5 does not know that field.
            request.compact = False
            continue
        if code == grpc.StatusCode.FAILED_PRECONDITION:
            raise StaleCursor(details)
        # A healthy replica can refuse the feed slowly, as when its archive hangs. Only a feed that follows the log
        # has a reason to wait on that replica's health alone.
        if not request.follow:
            first_failure = first_failure or time.monotonic()
            attempts.due = min(attempts.due, first_failure + route.deadline)
        attempts.failed(link, code, details)
