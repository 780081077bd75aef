# Whose stop a hit is, and where a crash is held

## Problem

The kernel stops a process at a hit before tgfs knows. 0.5.0 (d55b0bcb) polled a count every 50 ms, and took any stop in user code for the
counted hit. Testers got two leases for two threads, a lost `stop`, a resumed suspension, and, beside reads, a stop without a lease.

## Evidence of a hit (f6d2303a)

| option | outcome |
| --- | --- |
| Read every count at each poll | Not built: it interrupts each running thread 20 times a second, and leaves a window of 50 ms. |
| Ask the holder before each command | Not built: it does not cover another program's `SIGCONT`. |
| Require the program counter at the address | Linux can enter another signal's handler first, and the process would then stay stopped. |
| **A ring for each register, and the thread's position and CPU time** | Chosen. The sample has the time, the first argument and the CPU time, and `epoll` reports it at once. |

A hit is pending until its thread has stopped there or has provably run. The holder then records the lease and places the marker under
the row's lock. The marker is what keeps a tracer from making the stop seem over, for the table and for `events`.

The model in `stop_model_test.cpp` has 96493 states of two threads, reads, another program, and the deaths of the holder and the node server.
It found two faults in my first rules:

- A stop counted as marked while a tracer held the hit's signal and another thread took another program's.
- I took a pending `SIGSTOP` for proof that an earlier stop had lasted. A new hit of the marked thread forges it. The row now has the time of its confirmation.

The model excuses another program's `SIGSTOP` before the marker, a holder that dies with an unrecorded hit beside another stop, and a resumed
thread that a read keeps at the address until its hit is recorded.

## Handled signals

A breakpoint cannot depend on an argument without BPF, which needs privileges, and any `SIGSTOP` interrupts the calls of all threads.

| process | breakpoint | a handled signal |
| --- | --- | --- |
| Has no `SIGSEGV` handler | `abort` | Stops nothing. |
| Has `libtgfs-crash.so` | `abort`, and a function that the library's `raise` calls only for a fatal signal | Stops nothing. |
| Has another handler | `raise` | Stops the process until the holder has resumed it, also while the node server is paused. |

The last row stays open (`handled_signal_stops_rank_with_fault_handler.sh`). These were considered for it, and none was built. The
handler's address cannot be read without running code in the process. The `raise@plt` of known libraries would miss a program's own handler,
and Python has both uses in one file. A breakpoint on `sigaction` is hit more often than one on `raise`. The tracepoint `signal_generate` has a
filter, but needs `perf_event_paranoid` below 2.

## Lines

gdb sets one address for each lexical block, which covers a loop's versions only by chance. tgfs sets each statement row of optimized code that has the
line's first column. gfortran marks no starts of statements, so a line can have several addresses within one execution. Eight lines of a small
stencil had 1 address each at `-O0`, and 1 to 3 at `-O2` and `-O3`. Beyond four, `break` is refused.

## Cost

Each thread locks two pages for each address, where only the main thread did. `watch --crash` sends `break` to all ranks every 4 s, besides the one
with each sample. Each resume reads the parent's state, and waits up to 10 ms for a single-threaded parent that is running.

One write to 128 sleeping ranks on 3 cores of a machine with a load above 60, medians of 15 in ms, three alternating runs. The later commit has
other changes of the stop table too.

| | d55b0bcb | f6d2303a |
| --- | --- | --- |
| `stop_for` | 44-55 | 55-64 |
| `release` | 9.7-12.3 | 16.7-18.2 |
| `break @crash` | 31-36 | 38-41 |

## Whether a stop is an event

`events` held back a stop of a process with breakpoints for 150 ms, in case it was a hit, and published it at once if the process seemed to run again. Both are guesses, and under load
they gave false `stopped` and `continued`. The monitor now asks the holder, through the socket of its reports. The holder answers only while the process has no unrecorded hit, so each earlier
hit's report precedes the answer. A periodic report without a request was rejected: it would wake the node server 20 times a second beside every job under `watch --crash`.

## Locked memory

The rings need more of `ulimit -l` than 0.5.0 did, and that stays open. These were considered, and none was built:

| option | why not |
| --- | --- |
| One ring for all addresses of a thread (`PERF_EVENT_IOC_SET_OUTPUT`) | It saves at most a factor of four, and still grows with the threads. Linux redirects a thread's events only within that thread. |
| A mapping without data pages | It has no samples, and so neither the hit's time nor the argument of `raise`. |
| Poll the count of a thread that gets no ring | The same lack. It would bring back the hits that ended a later suspension, where `ENOMEM` now names the remedy. |
