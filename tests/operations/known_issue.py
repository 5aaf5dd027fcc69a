"""Expected failures, for the rows of docs/known-issues.md."""

from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def expect_known_failure() -> Iterator[None]:
    """Marks one assertion of correct behavior as an expected failure. The test fails once the assertion holds.

    Unlike unittest.expectedFailure, it excuses no failure of the steps that establish the trigger.
    """
    try:
        yield
    except AssertionError as error:
        print(f"expected failure: {error}")
    else:
        raise AssertionError("the assertion holds: remove expect_known_failure and its row in docs/known-issues.md")
