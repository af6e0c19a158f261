"""Waiting, with a timeout, for a call that has none of its own."""

import queue
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")


def in_background(call: Callable[[], Result]) -> "Future[Result]":
    """Runs `call` on a daemon thread. A `ThreadPoolExecutor`'s thread would keep the process from exiting."""
    future: Future[Result] = Future()

    def run() -> None:
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, name="mendlog-client", daemon=True).start()
    return future


class BackgroundReader:
    """Reads a stream on one daemon thread, at most `AHEAD` messages ahead of its consumer."""

    AHEAD = 4

    def __init__(self, stream: Iterable[bytes]) -> None:
        self._arrived: queue.SimpleQueue[bytes | BaseException | None] = queue.SimpleQueue()
        self._next: bytes | BaseException | None = None
        self._room = threading.Semaphore(self.AHEAD - 1)
        self._closed = False
        threading.Thread(target=self._read, args=(stream,), name="mendlog-client", daemon=True).start()

    def wait(self, timeout: float) -> bool:
        """Waits for the next message, error or end. If this returns true, call `take` next."""
        try:
            self._next = self._arrived.get(timeout=timeout)
        except queue.Empty:
            return False
        self._room.release()
        return True

    def take(self) -> bytes | None:
        """Returns the message that was waited for, or `None` at the end. Raises the stream's error."""
        if isinstance(self._next, BaseException):
            raise self._next
        return self._next

    def close(self) -> None:
        """Lets the thread end. If it is blocked in the stream, the caller must cancel that too."""
        self._closed = True
        self._room.release()

    def _read(self, stream: Iterable[bytes]) -> None:
        try:
            for message in stream:
                self._arrived.put(message)
                self._room.acquire()
                if self._closed:
                    break
            self._arrived.put(None)
        except BaseException as error:
            self._arrived.put(error)
