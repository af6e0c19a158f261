"""A stream of log entries that survives the failure of any replica.

An idle log and a frozen replica are both silent. So a silent replica is sent a linearizable read, which it can
answer only if it is up to date and can reach a quorum.
"""

from collections.abc import Callable, Generator
from concurrent.futures import ThreadPoolExecutor, wait
from uuid import uuid4

import grpc

from mendlog._route import LEDGER, Attempts, Route
from mendlog.v1 import ledger_pb2 as api

QUIET = 0.5


def read_log(
    route: Route,
    after: int,
    incarnation: int,
    follow: bool,
    bank: int,
    on_progress: Callable[[int], None] | None,
    on_incarnation: Callable[[int], None] | None,
) -> Generator[api.Entry, None, None]:
    attempts = Attempts(route)
    # gRPC cannot wait for a stream's next message with a timeout, so another thread does the waiting.
    with ThreadPoolExecutor(1) as reader:
        while True:
            link = route.link
            start: grpc.UnaryStreamMultiCallable[bytes, bytes] = link.channel.unary_stream(LEDGER + "ReadLog")
            request = api.ReadLogRequest(after_position=after, incarnation=incarnation, follow=follow, bank=bank)
            stream = start(request.SerializeToString())
            try:
                while True:
                    reading = reader.submit(lambda: next(iter(stream), None))
                    while not wait([reading], min(QUIET, route.deadline / 2)).done:
                        probe = api.GetTransfersRequest(ids=[str(uuid4())])
                        link.call(
                            LEDGER + "GetTransfers",
                            probe,
                            api.GetTransfersResponse,
                            QUIET + attempts.timeout(),
                        )
                        attempts.restart()
                    if (message := reading.result()) is None:
                        break
                    page = api.ReadLogResponse.FromString(message)
                    if page.incarnation != incarnation:
                        incarnation = page.incarnation
                        if on_incarnation:
                            on_incarnation(incarnation)
                    yield from page.entries
                    if page.through_position > after:
                        after = page.through_position
                        if on_progress:
                            on_progress(after)
                    attempts.restart()
                if not follow:
                    return
                code, details = grpc.StatusCode.UNAVAILABLE, "it ended the feed"
            except grpc.RpcError as error:
                code, details = error.code(), error.details() or ""
            finally:
                stream.cancel()
            attempts.failed(link, code, details)
