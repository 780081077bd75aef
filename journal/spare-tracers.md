# Spare tracers, kept timers, and the cost of a stop

## Problem

On 45240b1, open plus read of 30 spinning ranks took 3.6 floors, and 7 for Python ranks. `stop` and `resume` of 512 ranks took 19 times as long as
`kill`. The targets are 1.5 floors (2 without perf events), 80 us a rank, and 2.5 times `kill`. **All four are missed.**

The method was a timeline of system calls and preemptions from `perf record -C`. Without `-C`, each `clone` inherits the events and takes
milliseconds. That artifact first suggested that the `clone` itself was the cost.

## Results

An idle 32-core AMD EPYC VM, three alternating runs, p50 in ms. The floor was 0.8-1.2. The mount process shared the ranks' cores, which
`bench/busy_node` no longer lets it do.

| measure | 45240b1 | with this entry's changes | the same, resumed at once |
| --- | --- | --- | --- |
| C ranks whose stacks change between reads | 3.35-3.57, 251-257 us | 1.97-2.33, 95-117 us | |
| The same, a read of an open group | 3.04-3.36 | 1.44-1.83 | |
| A read after 5 idle seconds | 5.2-7.7 | 4.0-5.3 | |
| Python ranks | 6.7-6.8, 409-437 us | 3.3-3.9, 241-265 us | 5.5-6.4 |
| Their first read | 59-87 | 60-69 | |
| C ranks without perf events | 3.0-6.7 | 3.6-5.0 | 3.2-4.0 |
| `stop`, `resume` | 140-161, 57-72 | 60-66, 19-23 | |

Most of the first two rows' gain is that of [kept timers](unchanged-threads.md#timers). These settings changed nothing beyond the noise: eight workers
with 0.3 ms each (1.9-2.1), not sampling a worker's own CPU first (2.0-2.3), workers that stay for a minute (3.9-4.1 after the idle time),
and four interrupting workers (3.3-3.9, with 35% more CPU time).

## Stopped threads

- **A spare tracer.** A new process does not preempt a spinning rank, and waited up to a tick. Each tracer now leaves a successor. Reusing
  one tracer was rejected: only an exit detaches a sleeping bystander, and every rank with loader processes has those.
- **A late resume.** A resumed rank took the core of the worker or the event loop for 3.7 ms. Ranks now stay stopped until 0.2 ms after the
  node's last capture, and at most 1 ms after their tracer's. That is the last column. Without perf events it gained nothing: there the benchmark
  also refuses short time slices, and the mount process waited for a tick. And it diverted a handled signal in 27% of `bench/disturbance.py`'s reads
  instead of 8%. So only a stop by the timer has the delay, at that price for a Python rank's `stack`.
- **The timer that stops a thread** is kept too, and has a ring of one page, since it needs no stack.
- **The 16 observations of a signal mask** before the first stop share one timer, which fires up to 128 times. Each had its own, and that is the
  probable cause of the slow first read above, which predates this change. With two ranks the first read took 8-13 ms before and after.
  Arming a one-shot timer again at once would race with its deferred disabling.

With two ranks on loaded cores, the first three together took Python from 1.9-2.0 ms (fc02d378) to 1.6, and C without perf events, still with the delay, from 3.0-6.2 to 1.4-2.6.

## A kept event without its ring

fc02d378 kept the event of a user with a limit on locked memory, and unmapped only its ring. The next `mmap` waits for an RCU grace period, 26-37 ms,
with the node server's mmap lock held. Root is exempt from the limit, so no benchmark showed it. A process that called `execve` every 2 ms could not be read at
all. An event now stays only with its ring, and a `poll` shows whether its thread has exited.

## The first read of a training job

784 threads of 72 processes, on four loaded cores: 66-84 ms before and 62-68 ms after, against 490-545 ms for py-spy. A forked worker starts from the code
mappings of a relative, and a thread from the Python ranges of another, each only as a hint that is checked. That cut `PROCMAP_QUERY` from 22 ms of CPU
time to 7, and the workers' page reads by about half. The rest is flat: opens 16 ms, reads of memory 25, page faults 12, `status` 11, symbol tables 9, `malloc` 12.

**Profile** of bfa5512c, the mean of five first reads on three loaded cores: 125 ms of CPU time.

| part | ms |
| --- | --- |
| Opens, reads and closes of each thread's `status`, `syscall` and `schedstat`, and of `stat` | about 27 |
| Reads of memory: `mem`, `pagemap` and `process_vm_readv` | about 15 |
| One pass over the symbol tables, mostly libtorch's | 12 |
| `malloc` and `free` | 9 |
| Page faults and `mprotect` | 6 |
| `PROCMAP_QUERY` | 3 |
| The rest, in which no function of tgfs exceeds 1.2 ms | 53 |

**Roofline,** estimated from that profile. A sleeping thread needs two opens, three reads and a copy of its stack, about 17 us, or 13 ms for all. The Python
frames lie in about 8,000 ranges of 1 us each, the processes' own files take 7 ms, and reading the symbols 3. That is 30 ms of CPU time, a quarter of the current cost. The target allows
57 ms on three cores. So no physical limit excludes it, but no single item gains the missing 22%.
On 32 cores py-spy takes [64-81 ms](read-targets.md#the-training-job), so there the two reads would have to spread even those 30 ms over five cores.

**Two further designs** ([patch](alternatives/sleep-proof-by-counters.patch) for bfa5512c) took turns for 15 first reads each, on three loaded cores. py-spy took 568-591 ms.

| design | median ms | range | CPU time in ms |
| --- | --- | --- | --- |
| Unchanged | 73 | 58-93 | 143 |
| The open `schedstat` proves that a thread has slept throughout its copy, instead of a second `syscall` and `status` | 63 | 51-90 | 132 |
| Forked workers have their own hints of Python ranges, one for each thread | 73 | 53-92 | 139 |
| Both | 65 | 50-88 | 131 |

The first gives 9 times py-spy's speed instead of 8. It is not kept: it replaces the proof of every sleeping thread's stack, and of the pause for
variables, and would still miss. The wrong guess was that the hints mostly fail. `strace` showed that, but only because it made siblings run at the same time.
Without it, most workers' main threads miss 5 of their 66 pages.

## A stop of 512 ranks

| change, on four loaded cores | `stop` | `resume` |
| --- | --- | --- |
| fc02d378 | 110 | 24 |
| One scan of the processes for the write, not one for each rank | 61 | 21 |
| The main thread's `status` decides without a listing, and a row is opened once for each change | 50 | 20 |

`kill` sends one signal and confirms nothing, at 6-12 us a rank. A stop saves its row three times, sends two signals, and reads `status` nine times at 6 us each, so
those reads alone exceed the target. Of 340 us for a stop and a resume, the rows' files take about 85, `status` 55 and the handoffs between threads 35.

`alternatives/mapped-stop-table.patch` has two further designs. Three cores of a shared machine, three alternating runs, medians of 7 rounds in ms:

| design | `stop` | `resume` | against `kill` |
| --- | --- | --- | --- |
| 18779d7c | 62-71 | 22-24 | 12.0-12.4 |
| Rows in one mapped table | 43-46 | 21-23 | 8.7-8.9 |
| A worker yields to its rank instead of sleeping | 56-63 | 22-25 | 8.6-11.2 |
| Both | 41-49 | 22-23 | 8.0-10.4 |

The mapped table is only an upper bound of the gain: it is in no file, so it does not outlive its node server. Neither design is used. With both, `resume` alone, which
confirms nothing, still takes 3 times as long as the two `kill` commands, and the target allows 2.5 for `stop` too. A real table would also need slots that survive a crash during a write.

## Next steps

- Stops as steps of a pass, so that no worker sleeps for a rank, and a profile of the 40 us that `resume` takes for each.
- The open costs 0.5-0.9 ms more than a read. Each start of a process, such as the client's, makes it identify all ranks again.
- Arming a timer still waits for an interprocessor call, and the floor's interrupt does not ([one-sampler.md](one-sampler.md#the-roofline)).
