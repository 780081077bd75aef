# Proof of a hang

The second design. [closed-wait-graph.md](closed-wait-graph.md) replaced its proofs.

## Problem

Users cancel jobs on `hung`. Release 0.2.0 gave it to healthy jobs: a checkpoint inside one slow `write`, generated code, a
search whose state is a vector on the heap, and a training loop whose function mentions `os.path.exists`. Two rule engines
([diagnosis.md](diagnosis.md)) had gained about one rule for each missed hang, and each took "not seen to change" for "unchanged".

## Design

Nodes report facts, and one table in the tool decides. A loop is proven endless only if two samples from different reads have
the same registers, stack and writable memory.

The memory cannot be read in one stop. So a pass digests it while the rank runs, a block that differs in the next pass is
split down to pages, and the few pages that change are then copied inside each stop. Further passes show that nothing else
changes. Only ranks whose frames repeat pay for this. A rank in a blocking call gets a sample of 1,024 pages instead, which
can show progress, but not its absence.

| option | result |
| --- | --- |
| Soft-dirty bits | Not built. Clearing them changes the job's page tables, and two clients would share them. |
| Series of values for each word (0.2.0) | Replaced by digests and one reference sample for each position. "One counter" now means that all differing words have one step. |
| Python: only the objects that the frames reach | Unsound: NumPy buffers, module state and deep containers are outside any bounded walk. |
| Python: raw bytes | Cannot recur, because of free lists, inline caches and dictionary versions. |
| Python: a sum over the live blocks of each pool, without heap addresses | Chosen. The first version masked every word above 2^40 as an address, and called `sum(itertools.repeat(0, 10**13))` hung. |
| A sleeping poller: the MPI library's variables change (0.2.0) | Failed with MPICH. |
| Return addresses below the stack pointer | Not built. They can be left over from before the loop. |
| A CPU timer that stays armed between reads | Replaced by breakpoints. It caught the microseconds in `MPI_Test` only by chance, so not with sleeps above 0.1 s, and not on an emulated machine. |

Wrong guesses:

- "A polled library changes only growing counters." libevent keeps lone microseconds, and a flag on MPICH's heap toggles. Both
  libraries also touch a further page after some seconds. Such a page does not restart the proof. Neither has a counter
  on its heap (12 dumps of each), so the first exemption of all heap counters only hid the program's own.
- "`write_bytes` adds to `wchar`." It counts a page for each small write, so a heartbeat file looked like bulk output.
- "The key of a Python value is unique." Dictionary keys that are objects share one, and ranks that waited beside Numba seemed to advance.
- "A runnable thread computes." On a loaded host, a thread that has just woken is sampled behind its system call, at a position
  that the first read lacked.

## What samples miss

Three healthy jobs still recurred exactly, or seemed to: a sleeping loop that polls a clock, a loop of `MPI_Iprobe` whose work
is integer counters, and a loop of one blocking call over a transport that leaves no trace, whose step is one word on the heap.
In each, the proof took the microseconds between two waits, which no sample sees, for empty.

| option | result |
| --- | --- |
| Look for a stored deadline | Not built. `MPI_Wtime` can start at 0, and most programs keep a start time. |
| Attribute heap words by the pointers to them | Not built. Communicators lead into the library, and requests into the program. |
| Single-step one iteration | Not built. A tracer that dies leaves the thread a `SIGTRAP`. |
| Compare all memory of each rank in a call | Only where breakpoints are refused, because its cost grows with every waiting rank. |
| Counting hardware breakpoints | Chosen. One is at a call's return address. A loop gets one for its iterations, and three for MPI's polls and then the vDSO's clocks. A hit took 15 us in a VM, so each disables itself. |

- `time.sleep` reads the clock once, `wait_for` twice, and Open MPI in some of its polls. So the fact is a ratio of reads to iterations, within one perf group.
- A condition variable counts its own waits with two different steps, which made an endless `wait_for` loop `progressing`. Its words are now left out.
- A loop takes all four debug registers, so a second client would have been refused. They share them.
- "A word that grows with the time is a clock" also fits a counter around `usleep(1000)`. Only the present time counts now.

One counter around `MPI_Test` can count attempts or work items, and no observation tells which. Such ranks count as waiting only if
another rank is the cause. This still calls one healthy job hung: all working ranks change nothing but one counter, and test for a
message from a rank other than 0, which waits for them in a collective. Its facts equal those of the scenario `sleeping_pollers`.
A first version accepted no second counter, and missed a stopped rank of Ray, whose event loop keeps statistics. Such loops now count as
waiting beside a rank that is stopped, blocked or in a loop.

mplrs tests an array of requests one by one. The index and its offset have different steps, so a read whose four samples missed the
index of the first sample seemed to show work. Such a poller now gets 32 samples in a read, and its change is unknown until 256
samples in a row had no match. Every state that precedes an exact recurrence is a match as well, unless the loop also counts.
With both workers blocked, the last of 12 reads had no proof for the consumer in 6 of 12 observations and for the master in 3, and now in none.

## Right verdicts that the proof cost

Each was `hung` in 0.2.0, and is `undetermined` now.

| hang | the healthy job that looks the same |
| --- | --- |
| An iteration on a NaN with a counter | A bounded loop over data with a NaN |
| A Python loop that tests for a file and counts | Slow steps after a test for a file |
| A wait for a condition, or a polling loop, beside a heartbeat thread | A thread that counts down and then signals |
| A Python loop around `Event.wait` or `Queue.get` with a timeout | The same loop with work in place. The memory of these calls does not recur. |
| A loop that reads a clock, or whose process handles `SIGALRM` | A wait for a deadline |
| Ranks that count their polls, if they or rank 0 are the cause, or nobody is | Workers that test for a stop message between items |
| Any sleeping loop where `perf_event_open` is refused (1 of 32 model-labelled programs) | A loop that polls a clock |
| A wait for a TCP socket without its counters | A slow transfer below `SO_RCVLOWAT` |
| A wait for a GPU of over a minute | A long kernel |
| A blocked rank while others are unobserved, or have exited unseen where the launcher does not tell their node | A rank that works on a host outside the session |

The node's code did not shrink. The rules went, but the comparison of all memory and the breakpoints are larger than they were.

## Cost

Seconds of `tgfs diagnose` with 2.7 s of intervals, on 32 cores, in three alternating runs:

| job | 0.2.0 | first version of the proof | without needless scans and lines |
| --- | --- | --- | --- |
| 32 spinning MPICH ranks, hung: first diagnosis of the session | 5.4-5.9 | 6.3-6.5 | 4.7-5.5 |
| The second | 4.8-5.7 | 3.1-4.2 | 2.9-3.2 |
| The same, healthy: first | 4.4-4.9 | 3.9-4.5 | 3.4-3.5 |
| The second | 3.3-4.2 | 3.2-4.4 | 2.8-2.9 |
| 16,000 simulated nodes | 3.3-4.5 | 3.1-3.5 | |

The last column is from three later runs of `bench/diagnosis_cost/run`. Before it, all ranks waited for one scan of the node's
descriptors, only to name the peers of their libraries' event loops, and each new address inside MPI cost a round trip for its line.
These two changes were not timed separately.

The remaining 2 s of a first hung diagnosis were not in the samples, as had been assumed. They came from `communication`, for which
each rank searched MPICH's data by itself. One search for the node, in 64 KiB reads, cut that read of 4 ranks from 0.31 to 0.11 s of CPU.

A process whose `schedstat` is unchanged is not sampled again. For 512 ranks on one core, of which two spin, a diagnosis took the node
servers 3.7-6.9 s of CPU for 5-7 samples, and now takes 1.0-1.5 s for 10 (two runs each, on a loaded host).

Under emulation, a fixed 0.16 s for each read and 30 s in all left a loop too few samples to recur. Both now have a minimum count of samples,
and an iteration is a wake or 5 ms of the thread's own CPU time.

## The wait-for graph

An edge stands for a class: a set of ranks and a relative peer. Cycles come from trimming ranks without a predecessor or a
successor. A long chain loses only two ranks in each step, so after 64 steps a depth-first search takes over, which crosses a
whole range in one step.

CPU seconds of the decision, for ranks that are scattered over 40 call sites (one run each, on a loaded host):

| version | wrong tag in a ring, 512,000 ranks | 5,120,000 | one blocked rank, the others in collectives, 5,120,000 |
| --- | --- | --- | --- |
| Edges for each call site | 1.78 | 22.5 | 0.76 |
| Edges for each MPI function | 0.018 | 0.15 | 1.28 (unchanged code) |
| With exponential search in set operations | 0.009 | 0.087 | 0.48 |

Of 20 programs that were written without knowledge of the rules (model-labelled), 17 were right at the first try.

| miss | change |
| --- | --- |
| An eager send to a wrong rank: its intended receiver came first | An unmatched message of the awaited rank puts that rank first. |
| A worker's wrong tag: the manager was named too | If most ranks wait for rank 0, the worker is the exception. |
| A wrong communicator under MPICH 5, whose shared-memory collectives have no request: no suspect | The ranks with known peers are searched by themselves. That names both members of their cycle. |

Of 10 further programs, 7 were right at the first try. Two misses led to rules for a rank that gathers messages and for servers
that receive from any source. A wrong source in a pipeline of five ranks still gives its whole cycle.

Real applications that were chosen without knowledge of the rules showed one missed hang: FEniCSx polls MPI from C++ below
Python, and the sum over the interpreter's memory included Open MPI's counters. Blocks without a pool are now compared by word.

## Samples at a breakpoint

The breakpoint at a call's return address delays the thread, so samples gathered there and looked like a second position. With 16 jobs
sampled every 20 ms, a loop of equal blocking calls was `undetermined` in 491 of 1,742 diagnoses. Ignoring samples at that address left 31 of
2,028, and ignoring those within 64 bytes of it left 0 of 2,425 with 12 jobs.
