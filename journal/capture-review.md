# Review of capture, identity and evidence

The code that reads real processes was compared with the documented behavior of ptrace, perf_event_open, procfs,
CPython, elfutils and OpenSSL, with the source of flux-core (76fc215a5), Slurm's `mpi/cray_shasta` plug-in, and public
descriptions of PALS. The programs also ran under ThreadSanitizer, and under AddressSanitizer with
UndefinedBehaviorSanitizer.

## Faults

| fault | how it showed | fix |
| --- | --- | --- |
| Two clients that read `progress` could crash a node server. A continuation on the event loop used the observer that the next read was changing. | Not in the end-to-end tests under either sanitizer. Six clients that read every file of six ranks, with timeouts of 3 ms to 5 s, while the ranks started threads, loaded libraries, called `exec` and exited, crashed the ThreadSanitizer build within 40 s. | A mutex. The event loop only tries it, and otherwise hands the continuation to a worker. |
| The evidence copied 32 KiB above a thread's stack pointer, into the next mapping. | With a file of a stopped file server there, `progress` timed out. | Only resident pages are read, also of the sampled data pages. |
| A loop that never called MPI was reported to poll it, and its job to be hung. | The scenario `counted_retries` failed in 5 of 8 runs on a loaded machine. The anonymous mapping after an Open MPI component counted as its variables, whatever it held. | The variables end where the ELF segments do: 0 of 8. |
| Eight clients that wrote 40 MiB each took the front end of c328a07 to 377 MiB. | A test of VmHWM. | Large requests wait in their sockets for a shared 64 MiB. Refusing them would have broken working programs. |
| The batches of followed files and the listings of exported directories had no bound. | By reading. | 32 MiB for batches, and then small ones, so that a stalled reader stops no other. A limit on one listing. |
| Every Flux job got the suffix of a nested one. | `FLUX_JOB_ID_PATH` now starts with the name of the outermost instance. | Only IDs count. |
| Where `slurmstepd` is invisible, a step on a Cray system was named as a PALS job. | `mpi/cray_shasta` sets PALS's variables. | `PALS_APID` is ignored if it is the step's name. |

ThreadSanitizer also reports two things that are no faults: allocation in the handler of `SIGSEGV` that fills a section
(see [debug information](debug-information.md)), and libev's late `epoll_ctl` on a socket that an accepting thread has
handed over.

## Comparison with the sources of Linux, libfuse and elfutils

Each fault was found by reading Linux 4.18, libfuse 3.14 or elfutils 0.188, and reproduced by the test that now covers it.

| Fault | Cause | Fix |
| --- | --- | --- |
| A signal during an open that creates or truncates crashed the front end. | libfuse keeps the data of an interrupt callback until the reply, and the open's second step outlived it. | The callback is unregistered after the first step. |
| A truncated `.dwo` file crashed the node server. | libdw opens split files itself, with `ELF_C_READ_MMAP`. | The handler of `SIGBUS` maps zeros. A private copy of each file was rejected because its memory has no bound. |
| A read of `registers` killed a process in `sigsuspend`. | The kernel restores the original mask before the restart, and delivers what only the temporary mask blocked. | The call no longer counts as exactly resumable. |
| A thread that loops on `sigtimedwait` accepted 9,446 of the timer's signals during 692 reads. | The call unblocks its set until the woken thread runs, so `SigBlk` of a thread in state `R` offered `SIGURG`. | A thread that was seen asleep in the call gets no timer. |
| After any stop, a wait on a shared futex with a monotonic deadline was described as a `poll`. | `restart_syscall` shows only the arguments, and the operation's number, 9, is also a count of descriptors. | The bit set in the last argument decides. |

A thread that is first seen between its wake-up from `sigtimedwait` and its next instruction still gets the timer. Closing
that window needs proof that each running thread has left the kernel, which would delay every first read.

## Wrappers that poll

A wrapper in a sleep loop and a rank in a sleep loop with one helper have the same system calls, because
`waitpid(WNOHANG)` leaves no trace. Calling both ambiguous would lose ranks that are identified correctly today. The
common wrapper is Python's `subprocess` with a timeout, and its frames prove the wait, so the probe reads them. Other
loops remain undecidable.

A subcommand of a rank could be taken for the rank in two ways: it was first read during its exit, when its program is
invisible and so counted as no utility, or it started within 0.2 s of the rank. A parent that has already reaped a child
now keeps its role while it runs only utilities. Extending that to any program was rejected: a wrapper that prepares its
run with one command would become the rank.

## A program that is overwritten in place

c328a07 identified a file by its inode, and noticed `objcopy --redefine-sym`. Identity by build ID and headers does not,
and adding the change time would make each host's copy of a container a separate file. So the test of that case rightly
uses programs without a build ID. That left the usual case untested, a new build with a new ID on the same inode, which
now has its own test.
