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

The floor was 1.03-1.14 ms. The first choice was 0.6 ms, and is now 0.45 ms.

A resumed rank keeps its CPU until the next tick, and the worker that shared that CPU waited 3-5 ms. Resuming all ranks after the
unwinding gave 5.3 ms against 7.3 ms for `alternatives/resume-after-copy.patch`, on an overcommitted host.

A scheduler trace showed 0.6 ms in the client itself. For direct I/O, FUSE faults in the buffer for a whole request, and
Python's buffer of 1 MiB is new each time. Requests of 64 KiB gave 2.74 ms against 3.53 ms. Large results need more round trips
then, so only small sessions use them. They still cost those sessions 10-20% of a large file's throughput, so the size is now 128 KiB.
MB/s in three alternating runs, and one run for the time:

| request | an exported file, in reads of 128 KiB | in reads of 1 MiB | a group's result of 12 MB | time of a stack read, in floors |
| --- | --- | --- | --- | --- |
| 64 KiB | 265-271 | 259-303 | 202-213 | 1.9 |
| **128 KiB** | 273-304 | 311-326 | 223-239 | not run alone |
| 1 MiB, as in 0.2.0 | 298 | 290-345 | 233-273 | 2.6 |

## The roofline

A sampled rank needs four system calls and one for each file in its stack: two checks for an `execve`, the arming of the timer,
`stat`, and `PROCMAP_QUERY`. Arming alone is 36% of the CPU time with one worker, or about 27 us. A scheduler trace of a read of 1.96 ms:

| part | ms | wake-ups |
| --- | --- | --- |
| The client, FUSE and the front end, before and after the node | 0.66 | 5 of the front end |
| The event loop: the open, and later the reply | 0.35 | 3 |
| Four workers: arming, 0.8 ms in all, and unwinding | 0.95 | 10 |

The floor program has none of the first two rows, which take as long as all of it. So twice the floor leaves 1 ms for 2.1 ms
of CPU time, and needs at least three workers. Each further worker adds about 10 us to a rank's CPU time, for its wake-ups and cold caches.
**The targets for the time and for the CPU time thus exclude each other in these VMs.**

## Wake-ups

A worker displaces the rank on its CPU, so it sleeps for that rank's sample first. The guess was that 60 us suffice. In a bare program
a sleep of 60 or 90 us gave the sample in 2 of 80 attempts, of 120 us in 17, and of 150 us in 76. All workers had therefore been
polling for each other's ranks for the last 0.2-0.5 ms of a read.

The traces suggested four more designs. Each row of a table is one run of 150-200 reads, in which only the named part differs.

| with `worker-affinity`, `worker-shares` and `completion-on-worker` | time | floor | CPU time | MPICH's time |
| --- | --- | --- | --- | --- |
| All three | 2.09 | 0.98 | 113 | 7.3 |
| The event loop sends the reply | 1.86 | 1.01 | 115 | 10.7 |
| The kernel chooses the workers' CPUs | 1.79 | 1.06 | 98 | 6.6 |
| The last worker sleeps, and does not move to another CPU | 1.85 | 0.94 | 110 | 10.5 |
| 0.4 ms of work for each worker, not 0.6 | 1.62 | 0.97 | 115 | 6.8 |
| A time slice of 0.1 ms, not 0.7 | 1.84 | 1.01 | 112 | 7.0 |

So the first two gain nothing, although the kernel did gather the workers on one or two CPUs, and although in the bare program a thread that
had just run got another CPU within 89 us at p90 and its own within 3,685 us. `wake-on-other-cpu.patch`, a simpler affinity, took 1.96-2.55 ms
against 2.10-2.41 ms in three alternating runs.

With shares, the workers finish at different times, and the ranks that one resumes preempt the others: 5.0 ms without perf events.
`joint-release.patch` made that 2.9 ms. But in 2 of 13 runs a tracer was then still attached 5 ms after a reply.

## MPICH

MPICH's ranks took 5.6-7.4 ms with every time slice and worker count, at the same CPU time as the test's loop. Hydra gives each
rank a session, and so with autogroups the weight of the whole node server, whose threads share theirs. In traces a worker that had
run for 1.1 ms then waited 12 ms for its CPU. With `SCHED_FIFO` the read took 2.1 ms against 6.5 ms, which confirms the cause.

None of the designs above repairs it, and neither do pauses of 30 ms between reads. A nice value of -15 for the node server's own session does. That
is about the weight that it has against the ranks of other launchers, which share one session. We kept it
(`alternatives/session-priority.patch`) until a run with 512 ranks on one core: threads that polled for a stop then starved the ranks
that had to run in order to stop. `stop` took 2,687 ms and was partial, against 342 ms without it, and 282 ms once the polls'
interval could grow to 100 ms instead of 5. It also needs `CAP_SYS_NICE`, so it would improve only what root measures.
Not built: workers in processes with a session each, which would need none, but could not share the caches.

## Stale code

| check | outcome |
| --- | --- |
| perf's mapping records | Not built: the event must stay enabled, and many hosts refuse it. |
| The page fault count alone (`alternatives/page-fault-check.patch`) | 145-185 us of CPU time against 195-232 us without `PROCMAP_QUERY`, in three alternating runs. But `mremap` moves code without a fault. |
| Each mapping that the stack uses (chosen) | 0.6 us with `PROCMAP_QUERY`, and 4 us with a link in `map_files`, on a loaded host. |

That check follows the snapshot, so a rank that alternated two libraries at one address got the other's names. Comparing the
fault counts before and after still failed about once in 20,000 stacks: a library is mapped a moment before its first fault. Now each file
records the count that preceded its check. A process that keeps faulting is unwound during a stop. The tables above predate this further read of `stat`. `function-labels.md` has the remaining races.

## The timer's signal

The tracer passed the signal on, since the thread ignored it. A thread that installed a handler after its masks were read got
it: 986 times in the test that now covers this. The tracer now suppresses it, and stays attached while it is pending. A thread that
blocks it in that window and then calls `sigwait` still accepts it. Only `SIGSTOP` can't be blocked, and would stop the job if the node server died.

## A seizure that waits for an execve

The kernel restarts `PTRACE_SEIZE` after any handler. The first version therefore jumped out of the handler, when a worker noticed the
delay. The outcome of the call was then unknown, and a blocked worker noticed nothing. Now the tracer has its own timer, whose handler
returns, with the program counter after the system call and `EINTR` as its result. `pthread_cancel` was rejected because it loads `libgcc_s`,
and a tracer for each process because of its wake-ups.

## Workers without perf events

With `perf_event_open` refused, the chosen combination takes 6.3-6.6 ms (b886cd8), where 79b80e5 took 2.0-2.4. A stop costs more than
a sample, so a read gets up to six workers, each with its own tracer. We infer that the ranks which one tracer resumes preempt the other workers.

Three alternating runs of 200 reads (`alternatives/tracer-switches.patch` on 0997b11). The host disturbed the first two, whose floors were
1.3-2.3 ms; that of the third was 1.1-1.3.

| design | time | CPU time in the third run | p99 in the third run |
| --- | --- | --- | --- |
| Up to six workers | 7.8, 6.5, 5.7 | 255 | 15.1 |
| Three | 5.7, 3.8, 3.1 | 168 | 15.5 |
| Two | 3.7, 3.6, 2.9 | 143 | 16.2 |
| One | 5.1, 5.7, 3.9 | 107 | 15.9 |
| Six, and all tracers resume their ranks together | the client failed, 3.7, 3.9 | 227 | 18.9 |
| Three, likewise | 4.6, 3.0, 2.5 | 168 | 17.1 |

None reaches twice the floor. Nine of the 200 reads include the wait for a safe interrupt, so that wait is in the p99. With perf events,
three workers took 2.6 ms against 2.2 for six, so a lower limit suits only ranks that are stopped.

Ranks without a timer now get two workers (8f7a504). In three undisturbed alternating runs of 1,000 reads, that cut the time and the CPU time,
and lengthened the tail. We kept it for the common read.

| workers | p50 | p99 | p99.9 | first read | CPU time |
| --- | --- | --- | --- | --- | --- |
| Up to six | 6.3-6.6 | 12.4-13.6 | 18.0-19.8 | 14-38 | 226-237 |
| **Two** | 2.7-3.2 | 15.7-16.2 | 19.4-31.9 | 12-15 | 122-141 |

## Results

A range covers all runs of a design, on up to three machines. The chosen combination (a shared queue, a sleep of 150 us, 0.45 ms a
worker) was not timed against the others, so the second column is from its nearest variants. `docs/performance.md` has its own figures.

| target | figure | other designs, and their figures |
| --- | --- | --- |
| p50: 2 floors | 1.67-1.96 with shares | One worker: 2.5-3.1. `lingering-timer`: 2.0-2.3. `wake-on-other-cpu`: 1.9-2.7. |
| CPU time: 60 us | Missed: 98-117 | One worker: 71-85. `lingering-timer`: 78-98. Both: 56-57, at 2.3 floors, and only for reads within 50 ms. |
| First read: 10 ms | 4.4-9.4, with `tgfs up` at 54-61 | [Two designs](open-and-first-read.md) |
| p50 without perf events | Missed: 2.7-2.9 floors | One worker: 2.8-3.5. `page-fault-check`: 1.9-2.7. `worker-shares` with `joint-release`: 1.8-2.4. |
| CPU time without perf events | Missed: 122-141 | The same three: 97-120, 145-185 and 157-183. |
| MPICH's p50 | Missed: 6.2-6.5 ms | `session-priority`: 1.7-3.0 floors on an overcommitted host. `worker-affinity`, `worker-shares`, `completion-on-worker`: 6.6-10.7 ms. `SCHED_FIFO`: 2.1 ms. |
