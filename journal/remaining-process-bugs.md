# The last known bugs of processes, names and stops

## Problem

A row of `docs/known-issues.md` may stay only if no design can remove it. This entry covers ten rows about real processes.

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

## No design removes these

| row | demonstration |
| --- | --- |
| A deleted or unreadable library has another copy's local names | `.symtab` is in no loaded segment, and `map_files` needs `CAP_CHECKPOINT_RESTORE`. Two files that differ only there give equal memory, so nothing tells them apart. The choice is the name that the same code has in the other copy, or none. |
| `SIGKILL` of the tracer during a remainder | The remainder's result overwrites the first count, and no code outside the thread runs afterwards. A tracer that moves the bytes itself can die between its `write` and its update of the count. What is left changes the job in another way: code in the target, a forged signal frame, which a shadow stack refuses, or `PTRACE_O_EXITKILL`. |
| A handled signal runs in another thread | Linux chooses the thread when the signal is sent, and passes over a stopped one. Only a sample needs no stop, and it copies just the stack, which has no Python frames. Moving the signal back [can lose it](completing-calls.md#what-no-design-removes). Reading the frames beside a sample proves nothing: the GIL's `switch_number` stays equal while one thread takes it again and again. |
| A forking thread shortens another's transfer | No request makes the check for a pending signal and `PTRACE_DETACH` one step, and without perf events only ptrace shows a running thread's registers. |
| `core` restarts a timeout | The callee-saved registers of a sleeping thread are on its kernel stack, and only a stop shows them. The stop discards the elapsed time. `se.exec_start` of `/proc/PID/sched` would give a lower bound, on some kernels, but any wake-up within the call resets it. |

## A design exists, and is not built

| row | design | why not |
| --- | --- | --- |
| `stacks --stop` misses another program's resume and stop | Put a marker on that program's stop too. | If the resume comes just before it, the marker stops the process, so a read would change the job. It needs a further phase in the model. |
| A stop's file is removed, and its node server dies within a second | Send the marker with `rt_tgsigqueueinfo` and the session as its value, and have `down` read it with `PTRACE_PEEKSIGINFO` from each stopped process. | `down` would trace other programs' stopped processes, and Yama forbids it. It takes two faults within a second. |
