"""Synchronization on observed state."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")


def wait_until(
    condition: Callable[[], Value],
    description: str = "the condition",
    timeout_s: float = 60,
    interval_s: float = 0.05,
) -> Value:
    """Poll `condition` and return its first true value, or raise TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(interval_s)
    return value
