"""A DDP job. In a mode that starts with `slow`, the others wait for rank 1. In the rest, for nobody.

Usage: torchrun ... training.py MODE
"""

import contextlib
import queue
import random
import socket
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import torch

MODE = sys.argv[1]


def load_batch(rank: int) -> torch.Tensor:
    is_slow = rank == 1 and MODE.startswith("slow")
    factor = 2.0 if is_slow and "loader" in MODE else 1.0
    if "random" in MODE:
        factor *= random.expovariate(1)
    if "computing" in MODE:
        matrix = torch.eye(256)
        for _ in range(round(60 * factor)):
            matrix = matrix @ matrix
    elif "network" in MODE:
        with (
            socket.create_server(("127.0.0.1", 0)) as server,
            socket.create_connection(server.getsockname(), timeout=0.04 * factor) as connection,
            contextlib.suppress(TimeoutError),
        ):
            connection.recv(1)
    elif "loader" in MODE:
        time.sleep(0.04 * factor * (3 if "pool" in MODE else 1))
    return torch.randn(512 if is_slow and "batch" in MODE else 256, 256)


class Batches(torch.utils.data.IterableDataset):  # type: ignore[misc]
    def __init__(self, rank: int) -> None:
        self.rank = rank

    def __iter__(self) -> Iterator[torch.Tensor]:
        while True:
            yield load_batch(self.rank)


def prefetch_in_thread(batches: Batches) -> Iterator[torch.Tensor]:
    ready: queue.Queue[torch.Tensor] = queue.Queue(2)
    threading.Thread(target=lambda: any(map(ready.put, batches)), daemon=True).start()
    return iter(ready.get, None)


def prefetch_in_new_threads(rank: int) -> Iterator[torch.Tensor]:
    batch = load_batch(rank)
    while True:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(load_batch, rank)
            yield batch
            batch = future.result()


def create_loader(batches: Batches) -> Iterable[torch.Tensor]:
    if "new_thread" in MODE:
        return prefetch_in_new_threads(batches.rank)
    if "thread" in MODE:
        return prefetch_in_thread(batches)
    worker_count = 0 if "inline" in MODE else 3 if "pool" in MODE else 1
    loader: Iterable[torch.Tensor] = torch.utils.data.DataLoader(
        batches, batch_size=None, num_workers=worker_count
    )
    return loader


torch.distributed.init_process_group("gloo")
layers = [torch.nn.Linear(256, 256) for _ in range(3)]
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Sequential(*layers))
for step, batch in enumerate(create_loader(Batches(torch.distributed.get_rank()))):
    model(batch).sum().backward()
    if step == 10:
        print("started", flush=True)
