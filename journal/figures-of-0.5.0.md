# The figures of 0.5.0

The manual has only figures of the current code. These are those of d55b0bcb, many of which were not measured again.

Times are in ms, and every answer was checked. A range covers three runs, unless a row says otherwise. With at most 100 samples, the p99 is the
worst one. The machines are KVM guests with 32 AMD EPYC cores and Debian 12. [Benchmarks](../docs/benchmarks.md) describes the commands and the floors,
and `journal/read-targets.md` the attempts behind each miss.

## Simulated ranks

16,000 node servers on one idle machine, with 512,000 ranks in 40 scattered stacks.

| Measure | 0.5.0 | Baseline |
| --- | --- | --- |
| **Open plus read, p50; p99** | 71-85; 77-101 in six runs, and once 432 | Floor 27-28 in another run |
| The first one after the launch | 87-111 | |
| Open plus read on 1,024 nodes; 4,096, p50 | 6.0-7.2; 17-20 | Tuned [MRNet](../docs/related-work.md) 4.9-6.2; 19-23 |
| [Training job](../docs/workloads.md), 4,608,000 stacks, p50 | 81-102 | Floor 28-36 |
| One rank by its job's path, p50; worst | 1.7-2.4; 95-124 | |
| 8,000 nodes beside `tgfs cp`, loaded Xeon, p50; p99 | 53-64; 107-114 | Alone 45-65; 53-102 |
| A job of 64 ranks among 1,000 jobs, p50, loaded Xeon | 1.1-2.6; with [a claim check](../docs/jobs.md#absent-ranks), as for Slurm, 59-70; a later read 0.7 | In its own session 0.7-1.8; 0.7; 0.3 |
| 16 readers beside 1,000 jobs read every 10 s, Xeon, p99 | 63-67; the jobs 147-308 | |
| 256 clients on 2,000 nodes and 4 loaded cores, p99 | 453-485 | |
| From a stop until a client has its event, p99, loaded | 6-12 | |
| A merged profile of one stack a rank, p50 | 561-667; loaded 904-2,440 | |

On three loaded cores, `tgfs cp` of 200 MiB to 64 hosts took 1.09-1.15 times the time of its busiest link (`bench/run broadcast`), and reading that file on the mount
498-517, against 42-73 locally.

## Faults

`bench/run network`, once, with 300 reads a cell, at 16,000 nodes on 100 hosts. No read lacked a healthy rank.

| Packet loss | None | 0.1% | 1% | 5% |
| --- | --- | --- | --- | --- |
| p50 / p99 | 71 / 79 | 76 / 91 | 84 / 100 | 108 / 175 |

| Three first reads; the later p99, on shared cores | Ordinary | `stragglers=skip` |
| --- | --- | --- |
| A top relay's host | 1,020-1,029; 74 | 227-415; 304 |
| 10% of the hosts | 1,051-1,096; 109 | 253-338; 190 |
| Both, 1% packet loss and hung nodes | | 636-1,022; 356 |

| Until an open descriptor's read is complete, beside four readers | Worst |
| --- | --- |
| The front end crashes; is paused | 318; 2,672 |
| With a standby, its host is lost; paused | 2,169; 2,918 |
| That loss through ssh, two idle nodes | 2,570 |

A standby adds 2% to the main job's p50, and 13% for its host's clients.

## Many machines

Simulated nodes on 32 virtual machines with eight cores, [started with `sim join`](../docs/benchmarks.md#simulated-nodes-on-many-machines). Other tenants took much of their CPU time.

| Open plus read | p50 | p99 | The first | Floor, p50 |
| --- | --- | --- | --- | --- |
| 16,000 nodes | 77-100 | 94-149 | | 41 |
| The training job: 32,768 hosts, 9,437,184 stacks | 106-189 | 284-383 | 600-733 | 56-68 |
| 160,000 nodes, two runs | 1,240-1,263 | 1,571-1,888 | 2,666-3,933 | 191-205 |

The front end peaked at 75 MiB for the training job. Its launch and `tgfs diagnose` of one lagging rank took 6.7, 8.8, 9.2 and 15.2 s, the last beside a stalled machine.
At 16,000 nodes, 1% and 5% packet loss raised the p99 from 221 to 372 and 853, and the loss of three machines cost one read 1,532.

## Real ranks

Open plus read of 30 ranks that spin on 30 cores. The floor is 0.8-1.2.

| Ranks | p50 | CPU time a rank, us |
| --- | --- | --- |
| C | 1.9-2.5; after 5 idle seconds 4.0-5.3 | 119-138 |
| Python | 3.2-4.5 | 254-299 |
| C, without perf events | 3.4-4.5 | 127-158 |

`stop` and `resume` of 512 ranks take 41-45 on a Xeon, and two `kill` commands 3.8-4.3.

`tgfs profile` slows LAMMPS on 32 cores by 0.0-2.2%, and awaiting a crash by 0.0±0.4%.

All 784 threads of 8 PyTorch ranks and their children take 42-43 at first and then 4-7. py-spy on all at once takes 64-81, or 703-877 with native frames.
