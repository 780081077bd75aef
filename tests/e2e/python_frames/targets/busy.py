"""Calls and returns as fast as it can, and dumps its stack to standard output on SIGUSR1.

First prints as JSON each stack that the interpreter's tracing shows in an iteration.
"""

import faulthandler
import json
import os
import signal
import sys
import traceback


def add(left, right):
    return left + right


def negate(value):
    total = add(value, 1)
    return -total


def produce(count):
    for index in range(count):
        value = add(index, 2)
        yield value


def delegate(count):
    yield from produce(count)


def recurse(depth):
    if depth == 0:
        return max(range(2), key=negate)
    return recurse(depth - 1)


def fail():
    raise KeyError


class Item:
    def __init__(self, value):
        self.value = add(value, 3)

    def __lt__(self, other):
        return negate(self.value) < other.value


def run_iteration():
    recurse(3)
    sum(delegate(3))
    sorted([Item(1), Item(2)])
    for value in produce(2):
        negate(value)
    try:
        fail()
    except KeyError:
        list(map(add, (1, 2), (3, 4)))


def record_stack(frame, event, argument):
    stacks.add(tuple((entry.f_code.co_name, line) for entry, line in traceback.walk_stack(frame))[::-1])
    return record_stack


def main():
    sys.settrace(record_stack)
    while True:
        run_iteration()
        if stacks:
            sys.settrace(None)
            sys.stdout.write(json.dumps(list(stacks)) + "\n")
            sys.stdout.flush()
            stacks.clear()


stacks = set()
signal.signal(signal.SIGUSR1, lambda *arguments: os.write(1, b"end\n"))
faulthandler.register(signal.SIGUSR1, sys.stdout, all_threads=False, chain=True)
print("started", flush=True)
main()
