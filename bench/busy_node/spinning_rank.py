"""Spins below wait_even or wait_odd, by its rank."""

import os


def poll_queue() -> bool:
    return False


def wait_forever() -> None:
    print("ready", flush=True)
    while not poll_queue():
        pass


def wait_even() -> None:
    wait_forever()


def wait_odd() -> None:
    wait_forever()


def refine_level(level: int) -> None:
    if level > 0:
        refine_level(level - 1)
    (wait_odd if int(os.environ["PMI_RANK"]) % 2 else wait_even)()


refine_level(38)
