# One table of stop holders, and a marker as proof

## Problem

Linux does not record who has stopped a process. 0.4.0 (45240b1) inferred whether a stop was still its own from CPU time,
sleep counts, registers and a poll every 10 ms, and kept its holders in three places: a map, byte-range locks on `/proc`, and
a log for each node server. 106 scripts tested the inferences, and nine cases still failed, such as a `down` that resumed
another program's stop after a pause of the node server. Each lease took three descriptors.

## How to know whose stop it is

| option | outcome |
| --- | --- |
| Keep inferring | A resume and a new stop between two polls leave no trace in a sleeping process. |
| Trust the table alone | Resumes every stop that has replaced that of tgfs. |
| Context switch counts | Any read wakes a stopped thread, and so changes them. |
| A pending `SIGTTIN` as a marker | Not tried: the process may ignore it, and a debugger would deliver it to a handler. |
| A pending process-directed `SIGSTOP` | Not tried: it would merge with that of `scontrol suspend`, which must be noticed. |
| A pending thread-directed `SIGSTOP` | Chosen. `SIGCONT` discards it, a stopped thread never dequeues it, and it needs neither a poll nor a live daemon. |
| A ptrace hold | See below. |

The marker on Linux 7.3, after two `tgkill` calls on a spinning shell:

| then | state | marker (`SigPnd`) | `ShdPnd` |
| --- | --- | --- | --- |
| Nothing, strace, or gdb's `bt` | T | yes | no |
| `SIGSTOP` | T | yes | yes |
| `SIGCONT` | R | no | no |
| `SIGCONT`, `SIGSTOP` | T | no | no |
| gdb's `stepi`, three times | T | no | no |
| `SIGCONT`, `SIGSTOP`, gdb's `bt` | T | yes | no |

I expected gdb's attach to consume the marker. It does not: its own `SIGSTOP` merges with it and stays pending. The last row is
the price: an attach forges a marker. Rows four and five are equal, so no rule over these fields can resume after a debugger's step
and also spare another program's stop. Both are left stopped and named.

## A ptrace hold for leases

`journal/alternatives/ptrace-lease.patch` has both mechanisms. Sleeping processes, 4 cores of a machine with a load of 50 on 32
cores, five alternating rounds, ranges in ms:

| | `SIGSTOP` and marker | tracer |
| --- | --- | --- |
| 32 processes of 1 thread: hold, release | 0.8-3.2, 0.2-0.3 | 1.1-1.7, 0.3-0.4 |
| 32 processes of 64 threads | 31-49, 7.9-11.8 | 32-39, 10.8-14.5 |
| The holder is killed | Needs a watchdog and pipes | Ends at once |
| Another program's `SIGSTOP`, before or during | Kept, by the table | Kept, by the kernel |
| The parent is notified | Yes | No |
| Another program's `SIGCONT` | Resumes | No effect |
| gdb attaches | Yes | `EPERM` |
| `stack`, `registers` and `variables` of a C and a Python process | All six read | Fail: the process already has a tracer (the last of the six was not checked) |
| Yama denies tracing | Works | Impossible |

The tracer wins on ownership, and speed is equal. But a lease exists so that the job can be read, and a thread has one tracer.
Every read would have to go through the holder, those of other sessions too, and neither gdb nor a second session's lease could
attach. `stop` must outlive its daemon, so it would need `SIGSTOP` and the table anyway. Signals serve both.

## The model

`stop_model_test.cpp` explores all 39,248 states of two sessions, a crash between the two effects of each step, another program
and a debugger, in a second. It found these faults in my first rules:

- `down --leave-stopped` before the signal had taken effect let a later lease claim the stop (three variants).
- A stop whose signal another program had replaced with its own pending one counted as marked.
- A lease on a process that a debugger ran during a `stop` dropped that `stop`. It is now refused.

Of eight mutations of the transition function it first caught seven. The eighth showed that its exemption for the time before the
marker was too wide.

## The last `release` that left a rank stopped

A recorded history of overlapping leases, each command on a new descriptor, had 3,157 reads that found a rank stopped after its last
`release`. A `release` without an identifier removed the lease that expired first. On one rank, a client abandoned a lease of 500 ms;
the `release` of a lease of 200 ms removed that one, and the `release` of a lease of 1.5 s removed the 200 ms. The 1.5 s remained.

| option | outcome |
| --- | --- |
| Remove the last to expire | Shortens another client's stop. |
| Remove the first, and report `unknown` | Two correct scripts still resume the rank. But a late `release` takes a live lease, and the next one then ends a third. |
| Refuse, and let a lease have a name | Chosen. |

With names, the same load had no violation in 3,520 checks on simulated ranks, nor in 207 on real ranks under faults. Without names it
has none either, but 1,385 of its 1,397 releases are refused for some rank, because 12 clients overlap and a refused lease stays.

## Cost

One write to 128 sleeping ranks, medians of 15 in ms, three alternating runs on the same loaded machine:

| | 45240b1 | 651dbb62 |
| --- | --- | --- |
| `stop` | 34-37 | 42-45 |
| `resume` | 11-13 | 5.5-6.7 |
| `stop_for` | 37-41 | 54-57 |
| `release` | 32-36 | 8.3-11 |

## What else failed

- Without its pipes, a lease would outlive a kill of the whole cgroup. They moved to the watchdog's own descriptor table.
- A node server whose caches had taken every descriptor could not read the table at its shutdown. It reserves eight, and retries.
- A daemon that ignores a front end with another key keeps its fixed port from the next session. It now exits if its own key file
  has changed too.
