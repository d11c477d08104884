"""For the test of a bug that is still open."""
import functools
import unittest
from typing import Any, Callable

Test = Callable[[Any], None]


def known_issue(expected: str) -> Callable[[Test], Test]:
    """The test passes only if an assertion fails in words that match, which a broken set-up does not."""
    def decorate(test: Test) -> Test:
        @functools.wraps(test)
        def run(case: unittest.TestCase) -> None:
            with case.assertRaisesRegex(AssertionError, expected, msg="is this known issue fixed?"):
                test(case)
        return run
    return decorate
