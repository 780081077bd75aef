# Diagnosis

The first design. [proof-of-a-hang.md](proof-of-a-hang.md) replaced its rules.

## Problem

Merged stacks leave three questions to the reader: is the job hung, which ranks cause it, and where. "The smallest class
is guilty" was right on 4 of 16 programs with a known answer, and wrong on 5. It fails on a manager rank that is alone by
design, on the neighbors of a blocked rank, and on every slow job, whose stacks look like those of a hang.

## Design

Node servers decide what each thread does, because only they can afford many samples and see values. They write it as
text without addresses or counters (`evidence`), so the classes filter merges it. The rules see only classes.

We rejected reading `thread_stacks_source`, `wait` and `progress` separately and intersecting their classes in the tool:
the three reads describe different instants, and a poller is in `MPI_Test` in one and in `usleep` in the next.

The observation belongs to the open file. With one baseline for each process, as `progress` has, two clients would shorten
each other's window.

## Rules that were considered or tried, and what each got wrong

| rule | counterexample | replacement |
| --- | --- | --- |
| CPU time or context switches mean progress | Every rank that spins in MPI; every poller. | Values of the program's own frames. |
| Any change of state means progress | Newton's method that alternates between two values; a poll loop that counts attempts. | Up to 48 samples a read. A state that recurs from the first half of the window is a cycle. A lone monotonic series is `changes`, which gives `undetermined`. Two series, or one with a varying result, is progress. |
| Only registers and stacks | A counter of a sleeping C loop can be in a callee-saved register that no frame has saved. | Stop a sleeper whose call resumes exactly; subtract the two context switches that this causes. |
| The stack words of a rank in `MPI_Allreduce` changed, so it advanced | A heartbeat thread counts in a variable on the main thread's stack. | With another active thread, only registers count. |
| A rank is in MPI if a sample shows it | `MPI_Test` every 50 us between sleeps: one of four pollers was never sampled in the call, and became a second suspect. With a 5 ms sleep none is. | The MPI library's own variables change while no message moves. |
| Those variables changed at any time | A rank that had just left a barrier, and then retried `access`, was called a poller: a wrong `hung`. | They got a new content in the last round. |
| One class for each MPI call | mpi4py builds `allreduce` of objects from `MPI_Recv` and `MPI_Bcast`, so one Python line formed two classes and a false suspect. | One Python line is one call site. |
| A rank without a process did not answer | A rank that had exited before the session started left its peer as the suspect. | If every node answered, a few missing ranks have exited. Many missing ranks are on other hosts. |
| A thread that woke from a futex has advanced | An unwinding stop of a thread in `pthread_mutex_lock` made a GIL deadlock `undetermined`. | Without a changed value it repeats; only pipes and sockets carry data. |
| The innermost named frame is the location | A pybind11 wrapper of 2,000 characters. | The innermost frame that is not in an installed library. |

## What stays undecidable

A loop that only counts cannot be told from slow work, nor a sleep from a hang before it ends. Both are `undetermined`, and
the tool observes longer where a timer says that it helps. A single rank in `MPI_Reduce` can be a root that waits for a rank
which skipped the call, or the only rank that made it; the rules name the minority.

## Programs written without knowledge of the rules

76 further programs, model-labelled, scored at the first try: 63 right, 2 wrong and 11 undecided. Nine of the misses were
"only a counter changes".

| program | result | change |
| --- | --- | --- |
| A coroutine that sleeps and appends to a list | wrong: `hung`. Its variables are on no stack. | An event loop that wakes is `changes`. That loses a hang with a heartbeat coroutine. |
| Two servers in `MPI_Probe`, one rank alone in `MPI_Bcast` | wrong suspect | A rooted collective without rank 0 precedes messages. |
| A retry loop around `connect` | right by accident: "polls MPI". The library's last mapping had merged with the thread's own variables, where the kernel writes the CPU number. | The library ends where its program headers say. The C loop is undetermined again. |
| A lost wake-up beside a heartbeat thread | undecided: the heartbeat's activity differed between ranks | Running threads are compared by function only. |
| Python retries with a counter; slow Python work with sleeps | undecided | The names that the code uses, and changes of strings and containers. |
| Small files written slowly; a pool of sleeping workers | undecided | More than a log line written for each wake; a child that both reads and writes. |

We considered tracing the system calls of one iteration of a sleeping loop, to see whether they fail. It would decide retry
loops in C, but holds a tracer on the job for up to a second, and we did not build it.

Twelve more programs aimed at these rules gave 6 right and none wrong. We rejected taking a Python `for` loop whose iterator
moves for progress: a retry loop over `range(1000000)` around the user's own predicate would be called progressing.

## A counter at the rate of a clock

A word counted as a clock if it grew by the elapsed time, within 10%, in any unit. A loop around `sleep(0.001)` counts about 940 steps a second, so on an idle
host `progress` said `state_changed: false` in nearly all of about 150 reads, where 45240b1 said `true`. Load had hidden that from the tests. A count of
`MPI_Test` calls near a million a second probably made one run `stalled` instead of `undetermined` in the same way; that run was not reproduced.

No tolerance separates the two. An integer with the rate of milliseconds or microseconds is therefore a counter, unless its value is the current time. It
is never the second counter that proves work, so an elapsed time beside a count of retries is still no progress. Every read but the first two now says `true`.

## Brief commands on a saturated host

A rank that ran `system("echo >> results")` in a loop was `stalled` in 10 of 10 runs beside 6 or 10 busy processes a core. Its commands got less than the 10% of a CPU
that exited children need, and none lived for two samples.

The kernel keeps no run-queue delay of a reaped child. Scaling by the parent's delay would also magnify a monitor's commands, and a lower threshold would
accept `until test -f x; do sleep 0.1; done`. Such a loop differs in that something sleeps. So the commands also count if the main thread runs alone, waits only for
children and keeps reaping them, and no round has found a descendant that sleeps without a child. With that rule, 22 of 22 runs under the same load were `progressing`.
