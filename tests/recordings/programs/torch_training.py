"""PyTorch jobs that use Gloo."""

import itertools
import threading
import time

import torch
from common import RANK, run_job
from torch import distributed
from torch.utils import data

distributed.init_process_group("gloo")
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(256, 256))
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)


class Samples(data.Dataset):
    def __init__(self, load_sample):
        self.load_sample = load_sample

    def __len__(self):
        return 1 << 30

    def __getitem__(self, index):
        self.load_sample()
        return torch.rand(256)


def train_model(batches):
    for batch in batches:
        optimizer.zero_grad()
        model(batch).square().mean().backward()
        optimizer.step()


def download_sample():
    if RANK == 1:
        threading.Event().wait()


# job: verdict=progressing
def train_steadily():
    train_model(torch.rand(64, 256) for _ in itertools.count())


# job: verdict=progressing
def train_with_slow_loader():
    train_model(data.DataLoader(Samples(lambda: time.sleep(0.05)), batch_size=8, num_workers=1))


# job: verdict=progressing
def evaluate_on_root():
    while RANK == 0:
        model.module(torch.rand(512, 256))
    distributed.barrier()


# job: verdict=stalled suspect=0
def sleep_on_root():
    time.sleep(100 if RANK == 0 else 0)
    distributed.barrier()


# job: verdict=stalled suspect=1 frame=download_sample
def hang_in_loader():
    train_model(data.DataLoader(Samples(download_sample), batch_size=8, num_workers=1))


# job: verdict=stalled suspect=2 reason=barrier
def leave_epoch_early():
    train_model(torch.rand(64, 256) for _ in range(3 if RANK == 2 else 4))
    distributed.barrier()


run_job(globals())
