# `hung` as a closed wait-for graph

## Problem

On 45240b1, `hung` needed a proof of no progress for each thread: a wait that never woke, or a loop whose registers, stack and memory
recurred ([proof-of-a-hang.md](proof-of-a-hang.md)). Each such proof assumed that a waker which no detector saw was absent. About 85 cases had each added
a detector or an exemption, and six still called a healthy job `hung`. Eleven hangs stayed `undetermined`, most beside a heartbeat or a monitor.
The two lists cannot both be emptied: a heartbeat and a worker that will end the wait have the same evidence.

## Design

`hung` now needs waits whose wakers are all known (`closure.cpp`). Any other job without progress is `stalled`, with the same suspects.
A detector can then only move a job between `stalled` and `progressing`, and none of its errors cancels a job.

| option for the closed set | result |
| --- | --- |
| A fixed point over the exact peers of each rank | Not built. It needs the pending operations of every thread, which several libraries do not show. It would add only deadlocks of some ranks while others work. |
| The wakers of a wait are all threads of the job | Chosen. The largest closed set is then all threads or none, so it takes one pass. A cycle of mutexes is closed by itself. |
| Pipes and sockets with a peer in the job | Rejected. Anyone can open a FIFO, and only a duplicate of a socket reveals its timeout, which delayed the socket's release. |
| A wait for a child that is in a closed wait | Built, then removed: the child can end by an `alarm` without a handler, which `/proc` does not show. |
| Calls of Gloo, whose default timeout is 30 minutes | Open. Whether a program handles the expiry is a guess. |
| Breakpoints that count the returns of a call | Removed. Operations that match each other are open instead, which also covers a slow RDMA transfer. So perf events and aarch64 make no difference. |

## Ablation

Each row is one live run of 45 working jobs on 4 shared cores, with that detector off: 21 of `tests/recordings`, and 24 of `test_scenarios.py` and `tests/cases/false_hung`.
The build was fa67b0d6. Recordings can't score these detectors, which run on the nodes.

| detector | jobs that were no longer `progressing` |
| --- | --- |
| Recurrence of a busy thread's states | 4 |
| The values of each word between waits | 4 |
| A busy interpreter that counts, or stays in one bytecode | 4 |
| The sample of pages | 6 |
| The words of the pages that change | 3 |
| Bytes of TCP sockets, and offsets of files | 2 |
| Exited threads and children | 2 |
| Other processes with the rank's variables | 4 |
| Wake-ups and copies within one call | 1 |
| A burst of new states between waits | 0, so it was removed |

The counts omit two jobs that failed whatever was off: a throttled rank in 1 of 11 runs, and a query of SQLite in 5. The first now counts CPU time after a stop, and the second
the heap of a native call below Python.

The memory proof, the breakpoints, the scans for clocks and shared memory, socket timeouts and the classes of background commands were not ablated one by one.
They could only withhold `hung`, and never gave `progressing`. Without all of them, none of the programs of `tests/cases/false_hung` was `hung`.

## Wrong guesses

- **Any value that grows like the time is a clock.** In a busy loop, one of 64 samples of a bounded sum fitted by chance. That rule now applies only between waits.
- **One recurring state shows a loop.** A sample between two items of a generator has no changing variable. A position with 32 samples and no recurrence now overrides it.
- **Changed pages are the transfer of a thread that spins in a call.** Gloo's event loop spins while Ray and JAX change the heap, so their deadlocks were `progressing`.
- **A thread is busy in most of its samples.** A round has 32 samples of a computation but one of a sleep, so a rank that then blocked stayed busy. Rounds now have equal weights.
- **The rare failure of `tested_request` came from the program's own code.** It came from tgfs: see [the entry](bugs/counting_poller_is_undetermined.md).

## Counterexamples

Thirty healthy programs, model-labelled and written without reading the rule, gave no `hung` on 322bafc5, and none of the 15 that work was `stalled`. Programs written against
the rule's source did give `hung`. Each had a waker that the rule took for absent:

| healthy job | waker | now |
| --- | --- | --- |
| A small message in a TCP outage, whose sender is already in a barrier | The network | Unacknowledged bytes are traffic |
| A reduction operator in a shared library, or a PMPI wrapper that waits | The program's code below an MPI frame | It is no call. Code of an installed library opens the wait, but proves no progress, because it may be a transport that spins. |
| A receive on a merged communicator under MPICH with OFI | Another job | Any communicator with a foreign member opens unread requests |
| A shared mutex whose owner has exited | Another process | Open, like a shared condition |
| A thread that is `event_base_dispatch` | A timer of libevent, which counted as a library of MPI | A thread of MPI needs another frame of MPI |
| A detached OpenMP task or a generalized request | A signal handler | Only idle workers ignore handlers; signals of timers and I/O open every wait |
| A step of `sleep infinity` beside a step in a long wait | The batch script | `watch` counts the first as stalled |
| That step alone, while the script waits for input | The same | `watch` exits only if the script and its commands await just children and signals |

A second set of 32, written in the same way, had four false verdicts:

| healthy job | verdict | now |
| --- | --- | --- |
| A rank stops itself, and its POSIX timer sends `SIGCONT` | `hung` | A timer opens a stop too. |
| A handler of `SIGPROF` ends a spinning `MPI_Recv` | `hung` | It opens every wait, as does one of `SIGXCPU` below a soft limit. |
| asyncio sends 2 MB/s through a Unix socket | `stalled` | Pages of which all 16 parts change are buffers, whereas an allocator changes a few words. Two such pages in three rounds are progress. |
| `splice` overwrites a file | `stalled` | [It remains](remaining-process-bugs.md#no-design-removes-these). |

The 32 hangs and healthy jobs of the accuracy benchmark kept their verdicts and suspects.

Opening `pause` without a handler was considered and dropped: a signal can only end such a process.
