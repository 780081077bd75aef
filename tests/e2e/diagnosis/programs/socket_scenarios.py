"""Python jobs that hang or only seem to. The arguments are the scenario and the working directory.

Rank 0 sums a value of each rank through sockets. A comment `at SCENARIO` marks a line that the diagnosis must
show. Each rank signals when it enters the wait or the loop in which it stays.
"""

import asyncio
import datetime
import fcntl
import itertools
import multiprocessing
import os
import queue
import subprocess
import sys
import termios
import threading
import time
from multiprocessing.connection import Client, Listener
from pathlib import Path

RANK = int(os.environ["PMI_RANK"])
RANK_COUNT = int(os.environ["PMI_SIZE"])


def connect_ranks():
    if RANK == 0:
        listener = Listener("socket", backlog=RANK_COUNT)
        Path("listening").touch()
        return [listener.accept() for _ in range(RANK_COUNT - 1)]
    while not Path("listening").exists():
        time.sleep(0.01)
    return [Client("socket")]


def signal_if(is_in_place):
    if is_in_place:
        os.mknod(f"ready.{RANK}")
    return is_in_place


def sum_values(value):
    if RANK != 0:
        PEERS[0].send(value)
        return PEERS[0].recv()
    for peer in PEERS:
        value += peer.recv()
    for peer in PEERS:
        peer.send(value)
    return value


def start_heartbeat():
    def count_heartbeats():
        for count in range(10**9):
            Path(f"heartbeat.{RANK}").write_text(str(count))
            time.sleep(0.05)

    threading.Thread(target=count_heartbeats, daemon=True).start()


def run_stuck_bisection():
    low, high = 1.0, 2.0
    signal_if(RANK == 2)
    while high - low > (1e-20 if RANK == 2 else 1e-6):  # at stuck_bisection
        middle = (low + high) / 2  # at stuck_bisection
        low, high = (middle, high) if middle * middle < 2 else (low, middle)  # at stuck_bisection


def run_missing_file():
    signal_if(RANK == 1)
    while RANK == 1 and not Path("absent").exists():
        time.sleep(0.1)  # at missing_file


def run_counted_polls():
    count = 0
    signal_if(RANK == 2)
    while RANK == 2 and not Path("absent").exists():
        count += 1
        time.sleep(0.1)


def run_sleep_until_deadline():
    deadline = time.monotonic_ns() + 3000 * 10**9 * signal_if(RANK == 2)
    while time.monotonic_ns() < deadline:
        time.sleep(0.1)


def run_sleep_until_date():
    year = datetime.date.today().year + 2 * signal_if(RANK == 1)
    while datetime.date.today().year < year:
        time.sleep(0.5)


def run_slow_items():
    results = {}
    signal_if(RANK == 0)
    for name in map(str, range(10**9 if RANK == 0 else 0)):
        time.sleep(0.1)
        results[name] = len(name)


def run_slow_coroutine():
    async def count_steps():
        signal_if(RANK == 1)
        for _ in range(10**9 if RANK == 1 else 0):
            await asyncio.sleep(0.1)

    asyncio.run(count_steps())


def run_dead_producer():
    items = queue.Queue()
    producer = threading.Thread(target=lambda: RANK == 3 or items.put(1))
    producer.start()
    producer.join()
    signal_if(RANK == 3)
    items.get()  # at dead_producer


def run_wait_beside_heartbeat():
    start_heartbeat()
    run_dead_producer()


def run_poll_beside_heartbeat():
    start_heartbeat()
    run_missing_file()


def run_deep_state():
    state = [[[[[{"residual": 1000.0}]]]]]
    signal_if(RANK == 1)
    while RANK == 1 and state[0][0][0][0][0]["residual"] > 1:
        state[0][0][0][0][0]["residual"] *= 0.9999
        time.sleep(0.05)


def run_long_builtin():
    if signal_if(RANK == 1):
        sum(itertools.repeat(0, 10**13))


def run_pending_timer():
    event = threading.Event()
    threading.Timer(600 if RANK == 1 else 0, event.set).start()
    signal_if(RANK == 1)
    event.wait()


def run_lock_order():
    def lock_both(first, second):
        with first:
            signal_if(barrier.wait() == 0)
            second.acquire()  # at lock_order

    if RANK == 1:
        locks, barrier = [threading.Lock(), threading.Lock()], threading.Barrier(2)
        threads = [threading.Thread(target=lock_both, args=order) for order in (locks, locks[::-1])]
        for thread in threads:
            thread.start()
        threads[0].join()


def run_full_pipe():
    command = ["cat", "/dev/zero"]
    if RANK == 2:
        child = subprocess.Popen(command, stdout=subprocess.PIPE)
        capacity = fcntl.fcntl(child.stdout, fcntl.F_GETPIPE_SZ)
        while int.from_bytes(fcntl.ioctl(child.stdout, termios.FIONREAD, bytes(4)), sys.byteorder) < capacity:
            time.sleep(0.01)
        signal_if(True)
        child.wait()  # at full_pipe


def run_forked_lock():
    def write_log():
        signal_if(RANK == 3)
        lock.acquire()  # at forked_lock

    lock = threading.Lock()
    if RANK == 3:
        lock.acquire()
    child = multiprocessing.get_context("fork").Process(target=write_log)
    child.start()
    child.join()


def run_prompt():
    if signal_if(RANK == 0):
        input()  # at prompt


def run_unset_event():
    async def wait_for_event():
        signal_if(True)
        await asyncio.Event().wait()

    if RANK == 2:
        asyncio.run(wait_for_event())  # at unset_event


def run_exited_rank(child_environment=None):
    if RANK == 3:
        # The child keeps the connection open, as a data loader's worker would.
        subprocess.Popen(["sleep", "600"], pass_fds=[PEERS[0].fileno()], env=child_environment)
        signal_if(True)
        os._exit(0)


def run_untraceable_rank():
    run_exited_rank(child_environment={})


def run_serial_phase():
    total = 0.0
    signal_if(RANK == 0)
    for index in range(10**12 if RANK == 0 else 0):
        total += index**0.5


def run_working_child():
    child = multiprocessing.get_context("fork").Process(target=run_serial_phase)
    child.start()
    child.join()


def run_slow_steps():
    signal_if(True)
    for step in range(10**9):
        time.sleep(0.3 if RANK == 1 else 0)
        sum_values(step)


os.chdir(sys.argv[2])
PEERS = connect_ranks()
sum_values(0)
globals()[f"run_{sys.argv[1]}"]()
signal_if(True)
sum_values(0)
