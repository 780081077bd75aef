"""Checks of expected errors."""

import contextlib
import errno
from collections.abc import Iterator


@contextlib.contextmanager
def raises_errno(code: int) -> Iterator[None]:
    """Check that the block raises OSError with the errno `code`."""
    try:
        yield
    except OSError as error:
        if error.errno != code:
            raise
    else:
        raise AssertionError(f"expected {errno.errorcode[code]}, but the block succeeded")
