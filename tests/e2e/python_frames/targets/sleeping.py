"""Blocks one thread in each kind of frame, and prints the interpreter's own view of all threads as JSON."""

import asyncio
import contextlib
import ctypes
import functools
import json
import os
import sys
import threading
import traceback

stacks = {}
has_recorded = threading.Semaphore(0)


def describe_stack(frame):
    return [
        f"{getattr(entry.f_code, 'co_qualname', entry.f_code.co_name)}"
        f" at {os.path.basename(entry.f_code.co_filename)}:{line}"
        for entry, line in traceback.walk_stack(frame)
    ][::-1]


def block():
    lock = threading.Lock()
    lock.acquire()
    thread_id = threading.get_native_id()
    return stacks.update({thread_id: describe_stack(sys._getframe())}), has_recorded.release(), lock.acquire()


def decorate(function):
    @functools.wraps(function)
    def call_wrapped(*arguments):
        return function(*arguments)

    return call_wrapped


class Model:
    def __init__(self):
        self.forward()

    @decorate
    def forward(self):
        return [
            self.größe
            for _ in range(1)
        ]  # fmt: skip

    @property
    def größe(self):
        return 训练()


def 训练():  # noqa: N802
    return eval(compile("\n" * 700 + "block()", "📦.py", "eval"))


def run_generators():
    def produce():
        yield 1
        yield block()

    def delegate():
        yield from produce()

    return sum(value for value in delegate())


def run_generator_throw():
    def catch():
        try:
            yield
        except KeyError:
            block()

    @contextlib.contextmanager
    def delegate():
        yield from catch()

    with delegate():
        raise KeyError


def run_tasks():
    async def fetch():
        await asyncio.sleep(0)
        block()

    async def load():
        await fetch()

    async def run_all():
        await asyncio.gather(asyncio.sleep(3600), load())

    asyncio.run(run_all())


def compare_items(left, right):
    return block()


def run_callback():
    comparator = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)(compare_items)
    ctypes.CDLL(None).qsort((ctypes.c_int * 2)(), 2, 4, comparator)


def recurse(depth=600):
    return recurse(depth - 1) if depth else block()


def main():
    functions = [Model, run_generators, run_generator_throw, run_tasks, run_callback, recurse]
    for function in functions:
        threading.Thread(target=function, daemon=True).start()
        has_recorded.acquire()
    threading.Thread(target=lambda: (has_recorded.acquire(), print(json.dumps(stacks), flush=True))).start()
    block()


print("started", flush=True)
main()
