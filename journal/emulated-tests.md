# Tests on emulated machines

## Problem

`make test-emulated` had never run to its end. It booted three machines in turn, each with six processors and four
pytest workers. Run in parts, Debian's 6.1 on x86-64 failed 6 of 183 tests, and aarch64 with 64 KiB pages 6 of 179.

## Many small machines

| option | result |
| --- | --- |
| One machine of six processors | On a loaded host, aarch64 took 59 s to boot. The tests' spinning ranks also compete with those of the other three workers. |
| **A machine of two processors for each shard, one test at a time** | It booted in 11 s, on a host with less load. A shard used 1.03 cores on average, so a host runs four machines for each five cores. The tests of Yama need no run of their own. |

The two boot times are not a controlled comparison. The likely cause is that QEMU makes all processors of a machine
wait for each other at each broadcast invalidation of the TLB, which is slow when the host has descheduled one.

Debian's arm64 kernel signs the return address of each of its own functions, and QEMU calls a helper for each signature.
That machine is now a Neoverse N1, which lacks pointer authentication, as the A64FX does. The kernel with 64 KiB pages
enables it only for programs. A read of 12 MB through two relays had timed out after 33 s, and then took 14 s, with
less load on the host. Disabling OpenSSL's AES instructions gained nothing: 16 s.

## The failures

| failure | cause | fix |
| --- | --- | --- |
| The x86-64 machine froze. | Linux patches its running code when a static key changes, as at the first and the last perf event. Without tgfs, toggling `kernel.sched_schedstats` beside a busy pipe stopped QEMU 7.2's machine in both of two runs, after about 750 toggles and after fewer than 200. | One perf event stays open from the boot on. |
| The overlay test | No overlayfs. | The module, and the option in the 64 KiB kernel. |
| Job-control signals | The test had 500 ms to see a pending read. | The read is of a file whose server the test suspends and resumes. |
| The hung executable | By reading: the test suspended the file server when the rank had printed, which is before the rank has paged in its call of `pause`. | It waits for that call, and for the server's stop. |
| `test_interrupted_read_leaves_no_thread_stopped` | It looked for a short ptrace stop every 50 ms. Where unwinding is slow, stops are rare: under ThreadSanitizer it saw none in 60 s. | It polls without sleeping. |
| Continuous sampling had not ended after 5 minutes on aarch64. | It transfers 2 GB at least twice, beside one reader for each file. | A tenth of the work in a guest, with the same minimum of samples. |
| The socket transfer | The interrupt after 50 ms: see [stopping threads](stopping-threads.md). | In the product. |
| `mpirun` aborted on aarch64 in 2 of 16 starts. | Unknown. It did not recur in 88 starts, with both page sizes, with 2 and 6 processors, and in a PID namespace. | None. |
| A stopped process was shown as running, and its lease was lost. | A thread that a read has woken counted as running after 4 ms of CPU time. Presumably the guest charged it for the time in which the host had descheduled the processor. | The CPU time must also have grown in four separate steps. |

## A slower clock

With those fixes 38 of 48 shards passed, and 23 on a loaded host. Each failure got a longer timeout or a retry in its test, which
weakened the native runs too, and 58 of the diagnosis's 77 scenarios were left out because proofs of loops ended as `undetermined`. That
was the wrong level: tgfs has about a hundred durations of its own, which no constant in a test reaches. Those changes are reverted.

Two scenarios on x86-64, once each, on an overloaded host:

| clock | result | CPU time |
| --- | --- | --- |
| Real time | `cyclic_list` failed. | 188 s |
| `-icount shift=0`, two processors | No test had ended after 4 minutes. | |
| `-icount shift=0`, one processor | Passed. It does not depend on the host's load, but no thread runs during a read. | 144 s |
| **libfaketime around QEMU**, a fifth of real time | Passed. | 195 s |

The default is a quarter, because spinning ranks cost CPU time for as long as a test waits. An x86-64 machine then sees a TSC of 10 GHz,
at which the kernel's check of its timer fails, so that check is off.

## The cost

| change | gain |
| --- | --- |
| No second pytest for a scenario's PID namespace | 8 s a scenario. Doing without for all tests was wrong: one stops every process that it sees. |
| A scenario's program is compiled once for each machine. | 7 to 12 s a scenario |
| `norandmaps`, so that QEMU reuses its translations | A start of `tgfs` takes 0.07 s instead of 0.25 s. |
| Machines claim the next test from a shared directory. | Fixed shards took from 5 to over 15 minutes. |

## What the scenarios found

| failure | cause | fix |
| --- | --- | --- |
| `communication` knew no peers on aarch64. | A mutex has 48 bytes there, not 40, and the base of Open MPI's free list is 8 bytes smaller. | The layouts of both versions 4 |
| The diagnosis killed a sleeping rank on aarch64. | Linux single-steps over a perf breakpoint, and a stopped sleeper's address is that of its `svc`. A small program with a breakpoint on `svc` died of SIGTRAP at the first hit; at five other settings it survived over 6,000. | First, the next instruction's address |
| Then breakpoints never fired in 5 of 19 observations of a running loop. | Not proven. A ptrace detach cancels a pending step, and only the step enables the thread's breakpoints again. That does not explain the two that were a process's first. | No breakpoints on aarch64. Eight scenarios are `undetermined` there. |
| A slow TCP transfer was `hung` without socket diagnostics. | A failed query looked like no traffic. | It is unknown. |
| `NamesTheLibraryThatWasLoadedAtTheSnapshot` ran for over 10 minutes. | Its target waited 300 us between loads that took far longer, so few snapshots were below the library. | The wait is at least four times the fastest load. |

## The first whole run

It took 39 minutes and 594 core-minutes on a loaded host of 32 cores. 1,213 tests passed and 7 failed.

| failure | cause | fix |
| --- | --- | --- |
| `ReplacedLibraryTest` got `EAGAIN` four times, beside a faulting thread. | Unwinding outlasted each sleep, and a thread that slept between snapshots was never stopped. On aarch64, 14 reads discarded up to 218 snapshots, and the next one failed. | It is stopped after 16 snapshots. 179 reads then discarded at most 19. A native test with sleeps of 1 us did not reproduce the fault in 1,000 reads. |
| `lost_wakeup` was `undetermined`. | khugepaged populated untouched memory, and its zeros had another digest. A log of the changed blocks showed only zeros, with and without a forced scan. The first guess, a sample inside libevent's lock, was wrong. | Zeros equal untouched memory. |
| `tested_request` below Python was `undetermined`. | Not reproduced in over ten diagnoses. It ended as early as `lost_wakeup` did, so the cause may be the same. | None of its own. |
| The diagnosis of `read_beside_heartbeat` took over 120 s. | By reading: it awaited a proof that can't change the verdict without breakpoints, for up to 50 slow samples. Two repetitions took 18 and 21 samples, but did not time out. | No such proof is awaited. It takes 10 samples. |

## A kernel panic

On fefe657, Debian's arm64 kernel panicked once in `EndsNoCallOfRunningThread`: `list_add corruption` in `event_sched_in`, below
`__perf_event_enable`. A perf context had stayed on a processor's list, as it would if the scheduler skipped its hook for perf.
Linux patches that hook in at the first event.

| experiment, on that machine | result |
| --- | --- |
| Without tgfs, one thread patches a branch and flushes the instruction cache, while another executes it. | QEMU 7.2 ran the old instruction in the patching thread after 208 of 180,072 rounds. |
| Without tgfs, and with one event held open, 12,245 timer events as tgfs uses them, on 4,205 exiting processes | No warning of the kernel |
| 600 toggles of `kernel.sched_schedstats` | No stale branch |
| The test, twice more | Passed |

So the likely cause is the emulator's lost patch, as in the freeze of x86-64. The panic itself was not reproduced. Every machine now
holds one event open.

## Partial runs before 0.5.0

| commit | tests | `x86_64` | `aarch64` | `aarch64-64k` |
| --- | --- | --- | --- | --- |
| d3881fd | Nearly all, on an overloaded host | 459 passed, 3 failed | 449 passed; four timeouts, two `undetermined` hangs | 447 passed; six timeouts, four `undetermined` hangs |
| fefe657 | Some unit tests | 71 passed | 58 passed, and one kernel panic, probably caused by QEMU | 77 passed |
| fefe657 | Some end-to-end tests | 132 passed | 53 passed | |
| fefe657 | The cases of files | 136 passed; three timeouts, and four lack a package | | |
| 9d71a07 | Real processes, the mount, MPI, Yama, and some scenarios and cases | 128 passed | | |

Both tests of the mixed session passed on fefe657.
