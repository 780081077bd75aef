"""Four ranks wait in different operations of torch.distributed."""

import torch
import torch.distributed as dist

dist.init_process_group("gloo")
odd_group = dist.new_group([1, 3])
values = torch.ones(4)
for _ in range(3):
    dist.all_reduce(values)
if dist.get_rank() == 1:
    dist.broadcast(values, src=3, group=odd_group)
if dist.get_rank() == 3:
    dist.recv(values, src=2, tag=9)
dist.all_reduce(values)
