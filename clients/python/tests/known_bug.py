"""Marks a test as expected to fail. See "A bug that stays open" in CONTRIBUTING.md."""

import functools
import unittest
from collections.abc import Callable
from typing import TypeVar

Case = TypeVar("Case", bound=unittest.TestCase)


def known_bug(reason: str) -> Callable[[Callable[[Case], None]], Callable[[Case], None]]:
    """The test passes only if an assertion fails with a message that contains `reason`."""

    def mark(test: Callable[[Case], None]) -> Callable[[Case], None]:
        @functools.wraps(test)
        def expect_failure(case: Case) -> None:
            with case.assertRaises(AssertionError, msg="this known bug no longer shows") as raised:
                test(case)
            case.assertIn(reason, str(raised.exception))

        return expect_failure

    return mark
