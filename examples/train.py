"""A data-parallel training loop that hangs: one rank leaves it to save a checkpoint that needs all ranks.

Usage: torchrun --nproc-per-node 4 examples/train.py
"""

import torch
from torch import distributed


def average_gradients(model: torch.nn.Module) -> None:
    for parameter in model.parameters():
        distributed.all_reduce(parameter.grad)
        parameter.grad /= distributed.get_world_size()


def save_checkpoint(step: int) -> None:
    print(f"saving step {step}", flush=True)
    distributed.barrier()


def train(model: torch.nn.Module) -> None:
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for step in range(1000):
        optimizer.zero_grad()
        model(torch.randn(8, 16)).square().mean().backward()
        average_gradients(model)
        optimizer.step()
        if step == 20 and distributed.get_rank() == 0:
            save_checkpoint(step)


distributed.init_process_group("gloo")
train(torch.nn.Linear(16, 1))
