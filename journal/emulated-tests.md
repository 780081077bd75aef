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
| The hung executable, again | That guess was not enough: the open itself exceeded the test's timeout of 200 ms. | It waits for three reads that open. |
| Variables were `<debug information not read>`, and the reader of a deep stack exited. | A first read took more than the default 5 s. | Those tests set a `timeout`. |
| `test_interrupted_read_leaves_no_thread_stopped` | It looked for a short ptrace stop every 50 ms. Where unwinding is slow, stops are rare: under ThreadSanitizer it saw none in 60 s. | It polls without sleeping. |
| Continuous sampling had not ended after 5 minutes on aarch64. | It transfers 2 GB at least twice, beside one reader for each file. | A tenth of the work in a guest, with the same minimum of samples. Later runs read only the files that lack them. |
| The socket transfer | The interrupt after 50 ms: see [stopping threads](stopping-threads.md). | In the product. |
| `mpirun` aborted on aarch64 in 2 of 16 starts. | Unknown. It did not recur in 88 starts, with both page sizes, with 2 and 6 processors, and in a PID namespace. | None. |
| A stopped process was shown as running, and its lease was lost. | A thread that a read has woken counted as running after 4 ms of CPU time. Presumably the guest charged it for the time in which the host had descheduled the processor. | The CPU time must also have grown in four separate steps. |

## What is left out

A pass with all 77 scenarios of the diagnosis and the tests of `communication` took over 8 minutes on 56 cores.

- On x86-64 and aarch64, the proofs of a loop ended as `undetermined`, for too few comparable samples in 33 s. A proof
  reads the rank's memory at least twice, for a limited time in each sample. With a limit that grows from the tenth
  sample on, 5 of 7 scenarios passed on two processors, and all on five. That host was idler, and there was no control.
- Three scenarios of a progressing job failed too. The two that were examined were `undetermined`.
- On aarch64, the tests of `communication` timed out with both of Debian's MPI libraries, and the diagnosis knew no peers.
  The layouts were derived on x86-64.

The machines therefore run the scenarios that system calls and process states decide.
