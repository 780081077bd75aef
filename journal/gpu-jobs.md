# GPU jobs

## Problem

A host thread enqueues a collective and later waits for its device. So the stacks of a stalled job are equal but for the
driver's unnamed inner frames, and show no suspect. `block_until_ready` of JAX 0.10 was even `progressing`: it wakes periodically, and
its native frames hold a deadline.

No GPU was available at first. "Checks" has what was checked instead, and the last section the later runs on one.

## The source of the counts

| option | result |
| --- | --- |
| RAS in JSON | Not used. It exists only from NCCL 2.28.7, has every rank of every communicator, and 2.28.9 omits a comma in each missing rank. |
| RAS's `verbose status` | Used. It lists only the outliers, and its lines are nearly equal from 2.24 to 2.32. It names no member of a majority. |
| PyTorch's counters | Used first. They cover every rank, need no socket, and merge in the tree. They miss CUDA graphs and other frameworks. |
| PyTorch's flight recorder | Not used. A dump needs variables that the job must have set, and writes files. |
| NCCL's structures in memory | Not used. Their layout changes with each release, and has no accessor. |

A group's name and members would make each rank a class of its own. Regular groups are therefore written as a size and a stride, and
the 131,072 ranks of the benchmark are three classes.

A laggard makes its peers lag in their other groups. With counters, the suspects lag somewhere and lead nowhere. With RAS, which
names no leader of a majority, they are those that lag in the most communicators, which is only a heuristic.

NCCL names a process by its PID and address, and numbers ranks within each communicator. Taking the largest communicator's numbers as
the job's would be a guess, so the client looks the pair up in each rank's `nccl_id`.

## The socket

Every process listens on `localhost:28028` with `SO_REUSEPORT`, so a connection can reach any job of the user. The node server checks all
listeners before and after it connects. The first version then sent the whole request, and waited for 3 s whenever the kernel chose the
listener of a stopped rank. Now `timeout 1` is a handshake, and a silent listener costs 0.25 s. In the first 5 s after a process has stopped,
RAS itself waits for it; a query then timed out after 3.2 s, and later ones took 0.02-0.3 s.

## cuda-gdb

`--gpu-frames` is off by default because the debugger stops the rank, calls functions in it, and has crashed processes
(k2-fsa/snowfall#71). `gpu_stack` is not listed, so that `grep -r` does not read it. The mock hid two behaviors of cuda-gdb 13.2: it quits during the attach
if its input is `/dev/null`, and with an open input it waits without a timeout if the process has not initialized CUDA.

## Ranks without variables

Lightning's own launcher sets `NODE_RANK` and `LOCAL_RANK`, but not the ranks a node. Counting a node's processes would give wrong ranks
after an exit. So only node 0 uses the variables, and the others are read from PyTorch's default group, as JAX's are from its `global_state`.
`apptainer --containall` replaces its environment by an `execve`, so no process has the variables unless a parent keeps them.

## Checks

| part | checked against |
| --- | --- |
| RAS | `src/ras` of NCCL 2.26.2 and 2.28.9, compiled with a communicator whose counts were set by a test program; six processes, one of them stopped |
| PyTorch's counter | Gloo in a running job. For NCCL, the disassembly of the accessor in conda-forge's CUDA build of 2.10. |
| NVML | `nvml.h`, NVIDIA's stub library and a mock |
| cuda-gdb | 13.2 on a process without a GPU, and published backtraces |
| CUDA's and HIP's frames | The symbols of CUDA 13.0's runtime and driver stub, HIP's sources, and mocks |
| Frameworks | Running CPU jobs of JAX 0.10, Lightning, Ray 2.54 (actors with PyTorch's variables) and Apptainer |

`bench/run lagging-rank` on 4 cores of a loaded machine; each answer was right:

| nodes | ranks | launch | `tgfs diagnose`, of which 2.7 s are its intervals |
| --- | --- | --- | --- |
| 256 | 131,072 | 0.64 s | 3.17, 3.20, 3.29 s |
| 2,000 | 128,000 | 2.01 s | 3.49, 3.45, 3.49 s |
| 16,384, on 32 idle cores | 131,072 | 2.03 s | 3.17, 3.09, 3.13 s |

A simulated rank's evidence has only its main thread, so these times omit the sampling of 72 threads a rank. 32,768 nodes ran
[on many machines](largest-jobs.md#the-final-figures).

## On a GPU

One H200 with driver 580, CUDA 13.0, NCCL 2.28.9, PyTorch 2.11 and JAX 0.11, on Linux 6.18, as an unprivileged user. Each job ran once, and up to
six jobs shared the device. Three ranks of NCCL shared it through distinct `NCCL_HOSTID`s. `tgfs up` took under 0.1 s, and
`tgfs diagnose` 2.8 s. The labels are model-labelled.

| jobs | result |
| --- | --- |
| PyTorch and JAX, of which rank 2 skips an all-reduce | `stalled`, rank 2: from PyTorch's counters, and from RAS for JAX |
| Their healthy variants; eager, compiled and graph training; two loops of JAX | All 7 `progressing` |
| A long kernel, awaited in 8 ways | All `stalled`, none `hung` |
| `--gpu-frames` of a kernel that polls a flag | The kernel and its line, in 3.9 s. `gpu_stack` alone took 0.7 s. |
| One rank in such a kernel, while three read a pipe | **Wrong order:** the three were the suspect. A wait for a GPU counted as a possible collective even without a library that could run one. Now the smaller set comes first. |
| Two loops of 1 ms kernels without a counter on the host | One `progressing`, beside 2 other processes, by the samples of only one of its two ranks. **One `stalled`,** beside 12: every sample fell into `cudaDeviceSynchronize`, with equal frames. This remains a known issue. |

`tests/recordings/jobs/gpu.*` has all of these but the last `stalled` loop. The fix of the order was checked only on its recording. I did not see
whether the process ended normally after cuda-gdb's three attaches, because the run ended before its kernel did.
