# Breakpoints and crashes without ptrace

## The problem

After a rank's `SIGSEGV`, `watch` printed nothing and exited with 0. A breakpoint had to leave neither a stop nor a trap behind if tgfs dies.

## Options

| mechanism | verdict |
| --- | --- |
| `int3` in the code | A dead tracer leaves a trap that kills the job. |
| A permanent tracer | Would see every fault, also without a handler. But reads and gdb could not attach, and Linux queues ignored signals for a traced thread, which ends its system calls early. |
| A perf event with `sigtrap` | Synchronous and inherited, but `SIGTRAP` kills. |
| **A perf breakpoint with `F_SETSIG` of `SIGSTOP`, owned by each thread** | Chosen. It ends with its descriptor, and the stop is an ordinary one, which the stop table can own. |

`inherit` would cover new threads, but their hits signal the owner of the parent's descriptor, and the thread itself runs on. So the threads are
listed every 50 ms. A Python thread that faulted right after its start was missed in an experiment.

## Who owns the descriptors

The kernel stops the process before anybody has recorded a lease. In the node server, a pause would leave that stop without an end, and a tracer,
which shares the descriptors, could keep the breakpoints alive after its death. So a child process owns them, records each hit in the stop
table, and ends the leases as the watchdog does.

If that child is killed too, pipes send `SIGCONT` as they close. A process in a hot loop would hit again before the breakpoint's descriptor is
closed, and Linux does not promise an order of closing. So the breakpoints' descriptors lie between two sets of pipes.

A hold that expires clears its breakpoint. Otherwise a forgotten breakpoint in a hot function would let the job make one call a minute.

## What went wrong

The node server dismissed its watchdog when it knew of no lease, and the watchdog ends all leases on its way out. A hit that the node server
had yet to learn of was thus resumed. One run in about ten of an end-to-end test timed out, which reading traced to this. After the fix, 1,394
successive hits with reads in between each had exactly one step of the program, and the events `continued` and `breakpoint`.

## Crashes

The address of a signal handler cannot be read without ptrace. But `abort` calls `raise`, and so do the handlers of Open MPI, UCX and Python's
`faulthandler` once they have printed the fault. One breakpoint on `raise` and one on MPI's abort thus hold all of these. The node server reads
the argument, and releases a harmless signal at once. `breakpoint-hits.md` has what replaced this.

Without a handler the kernel ends the process directly. Injecting `rt_sigaction` through ptrace was not built: a tracer that is killed between
two steps leaves wrong registers, and the job would keep a changed disposition. glibc's `libSegFault.so` was the first remedy, but
Debian 12 no longer has it, so tgfs has its own, whose handler is `raise` itself.

`exit` has no breakpoint, because every healthy rank would be stopped on its way out. A rank that exits with an error gets the last sample.

## Measured

`bench/profile/run 16` on 32 idle cores, three alternating runs: LAMMPS took 13.49, 13.74 and 13.54 s alone, and 13.88, 13.63 and 12.68 s beside
`watch --crash`. That noise of several percent cannot show 0.5%. With 4 ranks on a loaded host, the daemons and the tool used 94 and 129 ms of CPU in 10 s, which is
0.24-0.32% of the ranks' cores; an idle session used 12 ms. That leaves out the kernel's loading of debug registers at each context switch.
