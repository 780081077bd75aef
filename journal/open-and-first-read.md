# The open of real ranks, and the first read

All figures are from 32-core AMD EPYC VMs (Linux 7.3, 250 Hz).

## The open

On 0965db2 every open went to a worker thread. For each running rank it read the CPU clock and `statm`, and walked a path. The size of the code
stood for "has called `execve`", which misses an exec of the same program.

A descriptor of `/proc/PID/pagemap` stays bound to its address space. A read of one byte gives 0 once that is released, and
`EINVAL` before, without the mmap lock. So one system call a rank shows an exec or an exit, and the open runs on the event loop unless something has changed.
A read of `mem` would show the same, but can block. Launchers, and childless ranks that started with their variables, are probed again only if another process of a job changes.

The node server's CPU time for an open and close, in us, with sleeping ranks. Three alternating runs of 2,000, at a load average near 50:

| ranks | 0965db2 | d5dcae2 |
| --- | --- | --- |
| 30 | 304, 741, 458 | 117, 168, 228 |
| 130 | 737, 1,365, 1,684 | 179, 192, 121 |

## The first read of 30 spinning ranks

On an otherwise idle machine, 15 runs each: 15-40 ms (median 31) on 0965db2, and 12-58 ms (33) on fd40090, which has the new open and prepared
targets. The guess that those two would suffice was wrong. Timelines of the system calls showed why:

- A first read is a chain of about 20 wake-ups and thread creations on saturated cores. Any of them can wait for a tick of 4 ms.
- The first scan and the preparation end only a few milliseconds before the read, or after it.
- The client and other young processes are probed, which takes about 3 ms. The names take 2.5 ms or more.
- Under `perf record` the read took only 12-29 ms. The probable cause is that a host's first perf event waits for an RCU grace period.

`tgfs up` ran the forks and execs of its two daemons in sequence, about 30 ms each on a saturated host. They now overlap.

The RCU grace period turned out to be nearly all of it. In one series the first read took 31-49 ms whenever the previous run had used no
perf event, and otherwise 4-14 ms. Three alternating runs each, after the kernel had dropped its hooks, in ms:

| design | `tgfs up` | first read |
| --- | --- | --- |
| `tgfs up` creates a perf event before it starts the daemons | 55-64 | 6.1-8.5 |
| The node server waits up to 25 ms for its preparation before it joins | 65-69 | 4.5-7.8 |
| Both | 70-82 | 5.1-6.3 |

The choice is both, with a wait of 10 ms. These runs also started six workers in advance (`alternatives/worker-affinity.patch`), which
was dropped: the series above reached 4 ms without it.

## The first `tgfs stacks` of 8 PyTorch ranks

On an idle machine, `py-spy dump` of all ranks at once took 27.0-30.6 ms.

| version | five runs, ms |
| --- | --- |
| Prepared targets | 15.0-18.3 (median 17.6) |
| The exported symbols are tried before a `.symtab` of over 65,536 entries | 14.1-16.4 (16.1) |

The timeline then had 1.2 ms for probing the client again at its second open, and 1 ms for defining the other subcommands. Both were removed, which has not been timed.
