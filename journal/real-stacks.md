# Stacks of real processes

## Problem

A node server reads the stacks of all its ranks on every read. `eu-stack` takes 15-18 ms a rank on idle cores, and
libdwfl, which it uses, keeps its tables for one process, although all ranks map the same files. The targets for 32
ranks were 10x `eu-stack` cold, 100x warm, and a pause under 100 us at p50.

All figures are from a 32-core AMD EPYC VM (Linux 7.3) that other work shared, with `examples/ring.c` spinning
under Open MPI. `eu-stack` runs once for each rank, in sequence.

## Design

[Unwinding from memory](unwinding-from-memory.md) has since replaced the cache key and the lookup of mappings.

- libdw decodes call frame information, and `src/provider/unwind` evaluates it. Rules and names are cached by file and
  offset, for all processes.
- The cache key is device and inode, checked against the modification time. A build ID would cost an open of each
  file on each read, and some files have none.
- ELF files are read, not mapped: a file that is overwritten in place would raise SIGBUS in the daemon.
- Mappings are looked up on each read with `PROCMAP_QUERY`, because a cache goes stale at `dlclose` without notice.
  Older kernels parse all of `maps`; that path is tested, but was not timed.
- A sleeping thread is not stopped. `/proc/PID/syscall` gives its stack and instruction pointers, and an unchanged
  context-switch count shows that it did not run. This also reads a thread in state `D`, which ptrace can't stop.

## Steps

8 ranks, the provider alone on one thread, four alternating runs. Each row adds one change.

| version | cold, ms | warm, ms | pause p50, us |
| --- | --- | --- | --- |
| seize, wait, copy, detach, unwind | 3.7-3.9 | 1.25-1.39 | 93-105 |
| poll `waitid` for 50 us before blocking | 3.3-3.6 | 0.84-0.98 | 56-79 |
| skip `/proc/PID/status` for a running thread | 2.6-3.4 | 0.71-0.75 | 51-65 |

In the first profile, 84% of the time was in the kernel: 21% in `ptrace`, 12% in `waitid`, 12% in generating
`status`, and only 7% in copying the stack. The target measures its pause itself, as the longest gap between its
clock readings, so the pause includes its wake-up.

## Against eu-stack

`bench/real_stacks/run`, 3 to 5 rounds, in ms. A cold read through the mount includes the open.

| ranks | `eu-stack` | provider, cold | provider, warm | mount, cold | mount, warm | pause p50, us |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 133-145 | 2.9-4.0 | 0.66-0.78 | 11-18 | 1.0-1.2 | 46-66 |
| 24 | 362-838 | 4.7-15 | 1.9-12 | 13-21 | 2.1-3.1 | 46-56 |
| 32 | 1,063-1,303 | 18-47 | 5.3-40 | 17-34 | 4.2-11 | 142-202 |
| 32, load average above 700 | 1,047-1,519 | 51-59 | 36-63 | 20-28 | 15-19 | 604-1,266 |

At 32 ranks the mount is 35-61x faster cold and 104-256x warm. The pause misses its target there: the measured
process is a 33rd spinner on 32 cores, so its gap includes waiting for a core. For the same reason a preempted rank
stops late, which costs the single-threaded provider more than the node server's worker threads.

A cold read took 196 ms while a large simulated cluster ran as the same user, and 6-9 ms in a PID namespace of its
own: finding a job reads `stat` of each of the user's processes.

## What failed

- Assuming a frame pointer in code without call frame information truncated the stack of a process that was
  stopped at the end of glibc's `clone3`. The innermost frame now tries the top of the stack first.
- Recognizing daemons by the command names `tgfsd` and `tgfs` missed `tgfs-reaper`, which `stop` on `proc/@all`
  stopped.
- `gdb -readnever` is no reference: it printed wrong stacks of `python3` and LAMMPS. Plain gdb and `eu-stack` agree
  with tgfs.

## `tgfs stacks`

The tool reads `classes` and builds the tree itself, because threads and several samples need each rank's whole
stack. On the built-in job of 16,000 nodes it took 0.70-0.78 s, and 0.40 s (one run) with the job's name, which
saves a listing; `tgfs read` of the same stacks took 0.43 s. `--lines` took 3.1 s. With 512,000 distinct stacks the
tool itself used 4.5 s of CPU on a loaded machine, led by its ordered maps of frames.
