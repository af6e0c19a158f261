"""The thread that reads a feed."""

import threading
import unittest
from collections.abc import Iterator

from mendlog._threads import BackgroundReader


class BackgroundReaderTest(unittest.TestCase):
    def setUp(self) -> None:
        self.readers: list[threading.Thread] = []

    def stream(self, count: int) -> Iterator[bytes]:
        for number in range(count):
            self.readers.append(threading.current_thread())
            yield b"%d" % number
        raise OSError("the stream broke")

    def test_one_thread_reads_every_message_and_then_the_error(self) -> None:
        messages = BackgroundReader(self.stream(1000))
        for number in range(1000):
            self.assertTrue(messages.wait(60))
            self.assertEqual(messages.take(), b"%d" % number)
        self.assertTrue(messages.wait(60))
        self.assertRaises(OSError, messages.take)
        self.assertEqual(len(set(self.readers)), 1)

    def test_a_consumer_that_stops_leaves_no_thread_and_few_messages(self) -> None:
        messages = BackgroundReader(self.stream(1000))
        self.assertTrue(messages.wait(60))
        messages.close()
        self.readers[0].join(60)
        self.assertFalse(self.readers[0].is_alive())
        self.assertLessEqual(len(self.readers), 1 + BackgroundReader.AHEAD)
