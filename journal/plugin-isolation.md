# Where a plug-in runs

## Problem

A plug-in that crashes or hangs must not end daemons: a parent retries a dead relay's work, so one bad `merge`
would end every relay in turn. A plug-in read should also cost at most twice a `classes` read, on a simulated
cluster whose 16,500 daemons already use half of `pid_max` 32768.

All figures are from a 32-core AMD EPYC VM that was shared with other builds and clusters.

## The cost of each mechanism

A throw-away prototype: 8 processes, 400 calls each on 4 KB. CPU time a call, children included; three runs.

| mechanism | us a call | contains | PIDs |
| --- | --- | --- | --- |
| In the daemon: `sigsetjmp` and a timer | 4.5-5.3 | signals and hangs | none |
| A persistent child, over a socket | 64-68 | everything | one a daemon |
| `clone(CLONE_VM \| CLONE_VFORK)` a call | 119-133 | all but memory corruption | one a call in flight |
| `fork` and `dlopen` a call | 857-1,243 | everything | one a call in flight |
| `posix_spawn` of a host program a call | 1,369-1,611 | everything | one a call in flight |

## What failed

1. **A persistent child while a tenth of the PIDs are free, and otherwise a `fork` for each request.** The table
   predicted about 100 ms more a read at 16,000 nodes. The median read took 4.9 s and the first 28 s, 8 of 11
   were partial, and `fork` failed with `EAGAIN` despite a back-off. Other clusters were using PIDs too. A
   prototype of 8 processes shows neither that all nodes fork at once, nor any contention in the kernel. The
   `clone` variant needs as many PIDs at the peak, so it was not tried at scale.
2. **A fault guard in the node servers, loading the plug-in's own file.** Later reads were fast, but the first
   took 10 s, and a read with a crashing plug-in 18 s. Kernel stacks of the waiting nodes showed `vma_prepare`
   and `mmap_region`: each mapping of a file takes that file's lock. The 1 s limit also covered `dlopen` and
   `dlclose`, so the guard could abandon the loader, and afterward at least one node server was down. The loader
   now has its own long limit, and a node server loads a `memfd` copy of a plug-in of up to 256 KiB. In one
   session, the first read took 0.38 s with the copy, and 6.3 s with the same plug-in padded beyond that size.

## The choice of c328a07

A persistent child process in every daemon, because only that contains memory corruption, and a real cluster
has one node server a host. While more than half of a host's PIDs are in use, node servers use the fault guard
instead; relays and the front end never do. The figures for 16,000 simulated nodes therefore describe the
guard, and those for 1,024 describe what a real cluster runs.

Reads through the mount of `examples/filter/deep.c`, alternating with `classes`; p50 in ms:

| nodes | node servers use | `classes` | plug-in | ratio | first plug-in read |
| --- | --- | --- | --- | --- | --- |
| 1,024, busy machine | a child | 9.2 | 15.9 | 1.7 | 178 |
| 1,024, busy machine | a child | 10.9 | 22.3 | 2.0 | 139 |
| 2,048, under `perf record` | a child | 27.9 | 64.6 | 2.3 | 464 |
| 16,000, quiet machine | the guard | 70.7, 71.8, 74.1 | 82.4, 84.5, 79.9 | 1.1-1.2 | 384 |
| 16,000, busy machine | the guard | 100.9 | 123.7 | 1.2 | 1,830 |

At 16,000 nodes, a `map` that crashes on every node is reported in 0.5 s and one that hangs in 1.2 s. The next
`classes` read is complete.

## Only child processes, and off the event loop

The guard had two faults. A real node server on a host with few free PIDs used it too, and a plug-in that called
`_exit` then ended that server. And every call blocked the event loop: a `merge` of 0.4 s on 32 states held the front
end for 12 s, past its own deadline and every other client's. The guard is deleted. Members that get no PID fail with
`EAGAIN`, so a plug-in read on 16,000 simulated nodes needs a higher `kernel.pid_max`.

| way to wait for the child | verdict |
| --- | --- |
| The event loop watches the child's socket | Not built. It needs no thread, but a second, asynchronous `Filter` interface beside that of the built-in filters and `tgfs check-filter`. |
| A worker thread makes the blocking call | Chosen. Large renderings need the same queue, and the simulator already models `run_blocking`. It costs a second PID. |

`PR_SET_PDEATHSIG` fires when the forking thread ends, which an idle worker does after 1 s. The child now holds a pipe
with `F_SETSIG` set to `SIGKILL`. The front end merges all waiting states in one request, and one at a time after such
a request fails, so a slow `merge` still yields the states that fit in the timeout.
