"""Python jobs in which rank 1 runs the function, and the other ranks wait for it on a socket."""

import asyncio
import concurrent.futures
import ctypes
import gzip
import itertools
import json
import multiprocessing
import os
import queue
import signal
import socket
import sqlite3
import subprocess
import threading
import time

from common import RANK, run_job

DELAY_S = 100
ADDRESS = ("127.0.0.1", 7100)


def sum_roots(count=1 << 60):
    return sum(index**0.5 for index in range(count))


def start_thread(function):
    threading.Thread(target=function, daemon=True).start()


async def send_heartbeats():
    sender, receiver = socket.socketpair()
    for count in itertools.count():
        sender.send(json.dumps({"count": count, "time": time.time()}).encode())
        receiver.recv(100)
        await asyncio.sleep(0.05)


def load_batch():
    threading.Event().wait()


# job: verdict=progressing
def map_in_process_pool():
    multiprocessing.Pool(2).map(sum_roots, [1 << 60] * 2)


# job: verdict=progressing
def await_future_of_computation():
    concurrent.futures.ThreadPoolExecutor().submit(sum_roots).result()


# job: verdict=progressing
def compress_records():
    with gzip.open(os.devnull, "wt") as output:
        for index in itertools.count():
            print(json.dumps({"index": index, "value": index**0.5}), file=output)


# job: verdict=progressing
def run_recursive_query():
    query = "WITH RECURSIVE t(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM t) SELECT sum(x * 0.5) FROM t"
    sqlite3.connect(":memory:").execute(query).fetchall()


# job: verdict=progressing|undetermined
def run_computing_command():
    """Either process can be the rank (docs/jobs.md), so it may be absent."""
    subprocess.run(["sha256sum", "/dev/zero"], check=True)


# job: verdict=progressing
def compute_beside_event_loop():
    start_thread(sum_roots)
    asyncio.run(send_heartbeats())


# job: verdict=stalled suspect=1
def await_timer():
    event = threading.Event()
    threading.Timer(DELAY_S, event.set).start()
    event.wait()


# job: verdict=stalled suspect=1
def await_slow_producer():
    items = queue.Queue()
    start_thread(lambda: items.put(time.sleep(DELAY_S)))
    items.get()


# job: verdict=stalled suspect=1
def await_alarm():
    event = threading.Event()
    signal.signal(signal.SIGALRM, lambda *_: event.set())
    signal.alarm(DELAY_S)
    event.wait()


# job: verdict=stalled suspect=1
def await_sleeping_pool():
    multiprocessing.Pool(2).map(time.sleep, [DELAY_S] * 2)


# job: verdict=stalled suspect=1
def await_sleeping_coroutine():
    asyncio.run(asyncio.sleep(DELAY_S))


# job: verdict=stalled suspect=1 frame=load_batch
def hang_beside_event_loop():
    start_thread(lambda: asyncio.run(send_heartbeats()))
    load_batch()


# job: verdict=stalled suspect=1 frame=load_batch
def hang_in_thread_beside_event_loop():
    start_thread(load_batch)
    asyncio.run(send_heartbeats())


# job: verdict=stalled suspect=1 frame=load_batch
def hang_beside_native_timers():
    library = ctypes.CDLL(None)
    for _ in range(4):
        library.pthread_create(ctypes.byref(ctypes.c_long()), None, library.sleep, DELAY_S)
    load_batch()


def connect_to_server():
    while True:
        try:
            return socket.create_connection(ADDRESS)
        except ConnectionRefusedError:
            time.sleep(0.05)


if RANK == 1:
    server = socket.create_server(ADDRESS)
    connections = [server.accept() for _ in range(int(os.environ["PMI_SIZE"]) - 1)]
    run_job(globals())
else:
    connection = connect_to_server()
    open(f"ready.{RANK}", "w").close()
    connection.recv(1)
