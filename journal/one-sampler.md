# One sampler for a node

## Problem

On 0965db2, open plus read of 30 spinning ranks took 4.4-5.9 ms against a floor of 1.0-1.4 ms, and 317-385 us of CPU time a
rank. The profile was flat: every read was built like a first read that may block. Deep stacks also took a node server to 1.4 GB.

The figures here are single runs of 150 to 600 reads on idle 32-core AMD EPYC VMs (Linux 7.3), with `bench/busy_node` or an
equivalent program, on successive versions. Only the rows of one table share a machine and a build. They guided the choices;
`docs/performance.md` has repeated runs. Times are the p50 of open plus read in ms, and CPU times are in us for each rank.

## Steps

| option | why not, or why |
| --- | --- |
| Capture all ranks in one job, and repeat each alone if it blocks | The previous design. It needs two paths, and can't tell which rank blocked. Its timeout was 0.5 s, since a false alarm doubles the work. |
| A sampler with threads of its own | Not built: two more handoffs for every read. |
| Steps that never wait, in a queue that more workers can join (chosen) | A step belongs to one rank, so no work is repeated, and the check can come after 3 ms. |

Two wrong guesses. The first version still took 6.3 ms and 151 us: it opened `mem` and `maps` for each read, which took 4 us
each in a loop and 13% of the CPU time with cold caches. Keeping them open gave 4.3 ms and 107 us on another machine. And the
compiled unwinding rules at first matched no frame, because libdw reports a default rule for the stack pointer. Fixing that
took unwinding from about 18% of the profile to about 6%.

## Sample or stop

| source | time | CPU time |
| --- | --- | --- |
| **A perf sample** | 4.1 | 100 |
| A stop by the timer's signal (`alternatives/stop-every-thread.patch`) | 6.5 | 150 |
| `PTRACE_INTERRUPT`, with perf events and `PROCMAP_QUERY` refused | 6.7 | 166 |

Arming the timer waits for an interprocessor call, which takes about 35 us in these VMs: as much as the whole floor. So the
target of 60 us is missed. `alternatives/lingering-timer.patch` avoids the call for reads within 50 ms of each other, at the job's expense.

A sample starts at the stack pointer, but after a `pop` the rules still place that register below it. Such a register counts
as unknown, and the sample is repeated only if the stack is then not proven.

## Workers

| work for each worker | samples | interrupts |
| --- | --- | --- |
| All on one | 2.83, 78 us | 3.35, 109 us |
| 0.9 ms | 2.36, 89 us | 2.80, 136 us |
| 0.45 ms | 2.08, 120 us | not run |

The floor was 1.03-1.14 ms. The choice is 0.6 ms.

A resumed rank keeps its CPU until the next tick, and the worker that shared that CPU waited 3-5 ms. Resuming all ranks after the
unwinding gave 5.3 ms against 7.3 ms for `alternatives/resume-after-copy.patch`, on an overcommitted host.

A scheduler trace showed 0.6 ms in the client itself. For direct I/O, FUSE faults in the buffer for a whole request, and
Python's buffer of 1 MiB is new each time. Requests of 64 KiB gave 2.74 ms against 3.53 ms. Large results need more round trips
then, so only small sessions use them.

## MPICH

MPICH's ranks took 5.6-7.4 ms with every time slice from 0.1 to 0.7 ms and every worker count, at the same CPU time as the test's
loop. The probable cause is that Hydra gives each rank a session, and so with autogroups the weight of the whole node server. In
traces, threads of the node server were woken on one CPU, and then waited a tick for the rank there.
`alternatives/wake-on-other-cpu.patch` is the next thing to measure. Sampling the worker's own CPU first made no measurable difference.

## Stale code

| check | outcome |
| --- | --- |
| perf's mapping records | Not built: the event must stay enabled, and many hosts refuse it. |
| The page fault count alone (`alternatives/page-fault-check.patch`) | One read of 3.4 us, but `mremap` moves code without a fault. |
| Each mapping that the stack uses (chosen) | 0.6 us with `PROCMAP_QUERY`, and 4 us with a link in `map_files`, on a loaded host. |

That check follows the snapshot, so a rank that alternated two libraries at one address got the other's names. Comparing the
fault counts before and after still failed about once in 20,000 stacks: a library is mapped a moment before its first fault. Now each file
records the count that preceded its check. A process that keeps faulting is unwound during a stop. The tables above predate this further read of `stat`.

## The timer's signal

The tracer passed the signal on, since the thread ignored it. A thread that installed a handler after its masks were read got
it: 986 times in the test that now covers this. The tracer now suppresses it, and stays attached while it is pending. A thread that
blocks it in that window and then calls `sigwait` still accepts it. Only `SIGSTOP` can't be blocked, and would stop the job if the node server died.
