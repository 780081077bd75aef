"""A training rank with loader processes and thread pools. Rank 0 skips a collective, so the job hangs.

Usage: torchrun --nproc-per-node RANKS hung_training.py THREAD_COUNT CHILD_COUNT
"""

import os
import queue
import sys
import threading

import torch
from torch import distributed


def serve_requests(requests: "queue.Queue[None]") -> None:
    requests.get()


def average_gradients(gradients: torch.Tensor) -> None:
    print("waiting", flush=True)
    distributed.all_reduce(gradients)


def save_checkpoint() -> None:
    print("waiting", flush=True)
    threading.Event().wait()


def train(thread_count: int, child_count: int) -> None:
    batches = iter(torch.utils.data.DataLoader(torch.zeros(1000, 16), num_workers=child_count))
    distributed.init_process_group("gloo")
    # Half of the threads are OpenMP's, and the others run Python.
    torch.set_num_threads(thread_count // 2)
    torch.ones(1 << 22).exp()
    for _ in range(thread_count - len(os.listdir("/proc/self/task"))):
        threading.Thread(target=serve_requests, args=(queue.Queue(),), daemon=True).start()
    if distributed.get_rank() == 0:
        save_checkpoint()
    average_gradients(next(batches))


train(int(sys.argv[1]), int(sys.argv[2]))
