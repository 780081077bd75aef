# The last known bugs of processes, names and stops

## Problem

A row of `docs/known-issues.md` may stay only if no design can remove it. This entry covers the rows about real processes and verdicts.

## Fixed

**A reloaded library with an equal build ID, inode number and address** kept its old local names. [function-ids.md](function-ids.md)
rejected a lookup after each page fault as too costly. A reload also changes the dynamic loader's data, so a read of a process that has
faulted now compares that segment, with one `pread`, and looks a file up only after a change. Keeping the inode open would have prevented the reuse
of its number, but also an unmount. Code that a program maps by itself is not covered.

**`--compare`** saw only the IDs that a report shows. Each class now has a digest of its frames with all IDs. A difference makes the rank
`undecided`, not `moved`, because a rebuild changes the IDs too. Saving each ID would have doubled a report's frames.

**A global of free-threaded Python on saturated cores** (`python_global_under_load`) timed out. The second attempt had no deadline, and each
thread that it awaited had its own tracer. Runs of 30 s, in ms:

| design | median | worst |
| --- | --- | --- |
| fc02d378 | | A timeout |
| Each attempt has a deadline. After 100 ms, one tracer interrupts the threads that have slept twice. | 799 | 1,281 |
| **If one thread has slept twice, it interrupts all that have run.** | 172-175 | 337-340 |

The wrong guess was that a thread with sleeps of 0.1 ms is seen to sleep twice in 100 ms. Half of them only waited for a CPU.

**Restarted timeouts** of `connect`, `splice`, `io_getevents` and `io_uring_enter` now end [like the others](completing-calls.md#bounding-a-restarted-timeout).
The result of `connect` depends only on whether the socket is a Unix one, which the copy of the descriptor shows.

**Reads at a hard limit of 1,024 descriptors.** With 256 ranks, the node server had 990 open at rest, 450 of them in caches. On a saturated host, the pool
starts 70-130 workers, whose reads took the rest: either the symbols could not be opened, or no read succeeded. A read that lacks a descriptor now closes the caches,
the polled files take an eighth of the limit and not a quarter, and the resolver retries for a second. Before, reads of 320 ranks lacked up to 15 and those of 400 all.
Now 12 of 12 reads of 460 and 480 were complete. The first version gave 1-6 of them the stack `[invalid address]`, because a failed open of `maps` was ignored.

**`SIGKILL` of `watch --crash`.** A cleanup process clears the breakpoints, as one releases the leases of `stacks --stop`.

## No design removes these

Each pair of histories that is called equal was run on Linux 7.3. The comparison covers the state, flags and exit code in `stat`, the signal masks in `status`, and `wchan`.

| row | demonstration |
| --- | --- |
| A deleted or unreadable library has another copy's local names | `.symtab` is in no loaded segment, and `map_files` needs `CAP_CHECKPOINT_RESTORE`. Two files that differ only there give equal memory, so nothing tells them apart. The choice is the name that the same code has in the other copy, or none. |
| `SIGKILL` of the tracer during a remainder | The remainder's result overwrites the first count, and no code outside the thread runs afterwards. A tracer that moves the bytes itself can die between its `write` and its update of the count. What is left changes the job in another way: code in the target, a forged signal frame, which a shadow stack refuses, or `PTRACE_O_EXITKILL`. |
| A handled signal runs in another thread | Linux chooses the thread when the signal is sent, and passes over a stopped one. Only a sample needs no stop, and it copies just the stack, which has no Python frames. Moving the signal back [can lose it](completing-calls.md#what-no-design-removes). Reading the frames beside a sample proves nothing: the GIL's `switch_number` stays equal while one thread takes it again and again. |
| A forking thread shortens another's transfer | No request makes the check for a pending signal and `PTRACE_DETACH` one step, and without perf events only ptrace shows a running thread's registers. |
| `core` restarts a timeout | The callee-saved registers of a sleeping thread are on its kernel stack, and only a stop shows them. The stop discards the elapsed time. `se.exec_start` of `/proc/PID/sched` would give a lower bound, on some kernels, but any wake-up within the call resets it. |
| `stacks --stop` misses another program's resume and stop | On a stopped, sleeping process, `SIGCONT` and `SIGSTOP` equal one ptrace read by any program, also in the context switches (2 to 4). So an observer either misses the resume or distrusts every rank that is read. The only state that `SIGCONT` clears is a pending stop signal, and no call sends one only to a stopped process. Then "resumed, marker" equals "marker, resumed, stopped again" (6 switches each), and the lease must end the first stop but not the second. A marker would thus replace a wrong label with a rarer resume of a suspended job. |
| A leased rank in a debugger runs from the detach on | A running process and a stopped one, each after gdb's attach and three `stepi`, are equal once the parent has waited for the stop. After the detach, the first runs and the second is stopped. To hold the first, a lease must send `SIGSTOP`, and at its end `SIGCONT`, which resumes the second. `stop` can do that because it leaves the decision to the user. `renew` reports the gap. |
| A stop's file is removed, and its node server dies within a second | With both records gone, only the process is left. A marked stop equals another program's stop after gdb's attach and detach. Only `PTRACE_PEEKSIGINFO` shows more, which Yama forbids. A third record or a faster restoration narrows the window, but the user can remove any record that tgfs can write. |
| A socket's timeout restarts before Linux 5.6 | Only `getsockopt` shows it, and another process gets the descriptor only from `pidfd_getfd`. A call that the tracer injects can meet a seccomp filter that kills the rank. |
| Sends on a Unix or UDP socket and `splice` are `stalled` | Loops of 100 calls a second with 1 byte and with 60,000 bytes left `io`, `fdinfo` and the socket diagnostics unchanged. They took 3.3-7.0 ms and 7.2-8.2 ms of CPU time in 2 s, which any heartbeat can take. Only a tracer or a breakpoint sees the count, but the diagnosis may neither stop a sleeping thread nor depend on perf events. |
| A loop of GPU kernels without a counter on the host is `stalled` | `do launch(state); while (!done(state))` runs the same host instructions whether the device's state converges or repeats. Only a debugger that stops the rank reads that state. |
| A slow RDMA write is `stalled` | It runs no instruction of the rank, and the adapter's counters are of the port. Bytes that equal the buffer's leave no trace, and others need a read of all memory in each round. |
| A detached command without the rank's variables is not seen | After its parent's exit, `env -i setsid COMMAND` has the same parent, session and environment whoever has started it. To count every process of the user would let any monitor hide a hang. |
| A job that awaits Ctrl-C, `SIGCONT` or a delayed message is `hung` | Until the signal, the job is the same as one that nobody will signal. A message whose send has completed is in neither process, so the ranks equal those whose sender has skipped it. A design can only call both `stalled`. That was built for Python's `SIGINT`, in one line: no `Event().wait()` or `Lock` was `hung` any more, and `watch` no longer ended such a job. The [assumptions](../docs/diagnosis.md#hung) name all three. |

## A design would narrow these, and is not built

| row | design | why not |
| --- | --- | --- |
| `watch --crash` dies with its cleanup process | A breakpoint expires unless `watch` sets it again. | It needs a further argument of `break`, and a crash before that expiry is still held. |
| `io_pgetevents` restarts its timeout (by reading) | Follow the calls that the kernel itself restarts. | libaio's `io_getevents` does not use it. |
