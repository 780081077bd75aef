# Where a read of spinning ranks spends its time

Continues [one-sampler.md](one-sampler.md).

## Question

An open plus read of 30 spinning ranks takes 2.2-2.8 floors, and the target is 1.5. Which waits make up that time on an otherwise idle machine of 32 cores?
On a shared machine the ranks starve, so this needs a machine of its own.

**The target is missed:** a read still takes 2.2-2.9 floors on a quiet host.

## Timeline

Three AMD EPYC virtual machines of 32 cores. Their hosts withheld much CPU time for minutes at a time: the floor's p50 ranged from 0.9 to 6.5 ms, and the read's from 2.2 to 25.
Every answer was checked. Medians of 100 reads under a trace of system calls, in the quietest run:

| part | ms |
| --- | --- |
| From `open()` until the node server wakes its first worker: the mount, the front end, and the check of the processes | 0.74 |
| The pass: six workers wake, sleep 0.18 ms for the ranks that they displace, arm five timers each, and unwind five stacks each | 0.88 |
| From the node's reply to the last byte, with the page faults of the client's buffer | 0.64 |

**The parts outside the pass take about 1.4 floors by themselves,** and the floor program has none of them. Without any user code, the pass would still take over 0.5 ms.

On a host that withholds CPU time, arming a timer waits for the rank's virtual CPU. The workers' `ioctl` calls then took 3.5 of their 7.3 ms, and the read 3-5 floors. The floor's
`PTRACE_INTERRUPT` does not wait, so its delays overlap. Only [a timer that stays armed](one-sampler.md#sample-or-stop) avoids that call, at the job's expense.

## Each change by itself

| change | result | kept |
| --- | --- | --- |
| A cache of compiled rules in each thread, and `stat` parsed without allocations (ceed767f) | In six quiet pairs, 119-149 us a rank became 102-127, less in each pair. p50 went from 2.55-3.72 to 2.53-3.24 ms. | yes |
| A worker selects the calls of its own CPU under the lock (bcacc0e6) | 0.01 workers a read start with another CPU's rank, against 0.5-1.0. The gain in time is **not resolved:** 2.47-2.97 ms against 2.19-2.78 without it in the four quietest pairs, and less in each of the four noisier ones, as was the floor. | yes |
| Eight workers; four | 2.3-3.5 ms; 2.8-3.2, against 2.5-3.2 for six | no |

The second was a race. A worker moved its CPU's calls to the front and unlocked, and another worker put its own there. The first then slept for a rank that it had not displaced, and
its own rank gave a sample only after the rest of the pass. In two traced reads, that had added 0.2-0.3 ms.

**The wrong guess** was that the read of a real node is as fast as this benchmark says. With reads 150 ms apart and 3,000 other processes it took 17 ms, for [the scan of `/proc`](process-scans.md).
