# Rank identity from ancestry, role, the live environment and memory

## Problem

c328a07 guessed the ranks afresh at each call from `/proc/PID/environ`, and the outermost candidate won. On real
launchers that showed another process in a rank's place, or half a job, as `complete`:

- Intel MPI under Slurm gave 3 of 6 ranks, because its proxy has no `--control-port` and the ranks of a node share
  `SLURM_PROCID`.
- The orphaned data loader of a killed PyTorch rank replaced it. So did a daemon that a wrapper script started.
- `setproctitle` removed a rank, and the workers of `torch.multiprocessing.spawn` never appeared.
- One process that held its mmap lock blocked the scan, and with it every rank of the node.
- Each scan read `maps` of every process that shared a rank's variables.

## Decision

`identify_jobs` is a pure function of per-process evidence and of its previous result, in three steps: `tasks.cpp`
finds where each claim enters the process tree, `role.cpp` descends through wrappers, and `job.cpp` rejects orphans
and decides among the rest. A seeded test applies restarts, kills and forks to 4,000 random pairs of jobs, and
compares each scan with the model's ranks. It found one fault: an orphaned worker that had loaded PyTorch was
exempt from the comparison with its peers.

## Options and wrong guesses

- **Finding `environ`.** Through `maps` and the mapped files, or through the loader's list (`AT_PHDR`, `DT_DEBUG`,
  `link_map`). The list was chosen without building the other: `maps` costs 0.5-0.8 ms for a PyTorch process, and the
  live environment is needed of every process, since a spawned worker may start with no claim. The list also names
  the libraries. Static programs have neither.
- **The live environment is not only evidence for a rank.** `srun` sets `SLURM_STEP_ID` and `SLURM_PROCID=0` in its
  own, which made rank 0 ambiguous in every real Slurm job. It is now in the table of launchers, and a claim that
  a process only added loses to one that it started with. A shell's `environ` is not read at all.
- **Pinning alone is wrong.** A wrapper that is scanned before it forks would stay the rank, and a second job with
  the same variables would be hidden. A pin only breaks ties against other programs.
- **"Waits for a child" alone is wrong too.** A rank that blocked in `system()` on a hung file system was replaced by
  its half-started shell. A waiting process now stays the rank if its peers run the same program without waiting, or
  if nothing but a shell is below it.
- **Waiting is not only `wait4`.** `script` and `subprocess.run(capture_output=True)` poll a pipe or terminal. A
  child whose standard output differs from its polling parent's covers them.
- **torchrun's attempt is not part of the name.** Each agent counts its own restarts, so hosts of one job can
  disagree. It only orders siblings and orphans.
- **MPICH's spawned groups** have no variable but `PMI_SPAWNED=1`, and MPICH 5 starts them from the first group's
  proxy. Groups are split where the rank stops ascending.
- **Two names for one host** cannot be found from the names. Each agent reports its boot ID, PID namespace, user and
  address, and `tgfs up` starts again without the later name. The boot ID alone would merge containers, and copies of
  one virtual machine.
- **A heterogeneous Slurm job** refuses `--jobid` of a later component, and of the first without `--het-group`. Each
  component gets its own `srun`.

## A third role: undecided

0.2.0 gave every parent one of two roles. A Python rank in `os.wait()` for its forked loader was a wrapper, and a
wrapper with its own sleep loop was a rank. Both results said `complete`.

| option | outcome |
| --- | --- |
| More thresholds on start time and CPU time | Rejected. `subprocess.run` as a script's first statement leaves equal evidence in a wrapper and in a rank. |
| Every parent of another program is ambiguous | Rejected. A rank that blocks without a timeout beside a helper would never notice the helper's exit, so it is no wrapper. |
| Ambiguous only if the parent would notice the exit | Chosen: it is in `wait4`, runs, sleeps at most 60 s, handles SIGCHLD, holds a pidfd, or has a thread that waits. |

A child that runs its parent's code (a fork without `exec`, or a worker of `multiprocessing`) is never a reason to
doubt the parent.

Three rules on time remained at first, and each had a counterexample. All three cases are now ambiguous.

| rule | counterexample |
| --- | --- |
| A process that was the rank stays it if its child starts more than 0.2 s after it | A wrapper that stages data first |
| A parent with 2 s of CPU time, and more than its child, is the rank | A wrapper that preprocesses or polls without sleeping, above a hung program |
| A child with 2 s of CPU time below an idle parent is the rank | A rank whose first statement runs a mesh generator |

The cost: a job without a communication library is ambiguous while more than half of a node's ranks run an unknown subcommand.
With half or fewer, the parents are the ranks. They could also be wrappers of which most have no program yet, but the
ranks are then at least one program, and the child is in `children/`.

Two single-host jobs at `127.0.0.1:29500` without `LOCAL_WORLD_SIZE` had one name. Adding the node's name only while the
node has all ranks was considered: the name would then change when a rank exits, and two halves could form one
`complete` job. It is added unless the sizes prove several nodes.

The name without the suffix still joined such halves, as did a Slurm job's ID, because each node resolved an alias by itself.
Each node now reports the listed name with its part of the open, and the front end refuses an alias of several.

## Cost

Reading `stat` can block too, behind an `exec`, so each process is probed on a pool thread, and publishes its evidence
after each step. A probe is abandoned after 0.2 s only if its thread sleeps; on a busy node a runnable one gets 3 s.

A warm scan reads no file of an idle process: `clock_gettime` on its CPU clock shows that it has not run, and the last
field of `/proc/loadavg` shows that no process has started. A running rank costs one `pread` of `statm`, whose code
size shows an `exec` or an exit. The first version probed each running process again after 0.1 s, at about 200 us
each on a loaded machine. A settled rank is now probed after a quarter of its age.

`bench/rank_identity/run`, three runs each, alternating with c328a07 on a 32-core machine at a load average of 60 to
125. The figures are ranges of medians in ms, and include other changes to stack reads. They need repeating on an idle
machine.

| case | c328a07 | this design |
| --- | --- | --- |
| Warm `tgfs stacks`, 8 PyTorch ranks | 11.5-13.3 | 16.4-19.7 |
| The same with 8 workers each | 502-529 | 17.7-20.3 |
| First `tgfs ls jobs`, without workers | 5.0-13.7 | 11.2-22.5 |
| The same with workers | 172-204 | 20-29 |
| Open of `cmdline` of 30 spinning ranks | 1.6-2.1 | 1.1-1.4 |
| Open of a file that needs no scan | 0.3-0.7 | 0.3-0.5 |

The first scan without workers became slower: it now reads the loader's lists of every process.

## Scans during an exec or an exit

A test of ranks that loop over `system("sleep 0.002")` failed once. A loop of `tgfs up`, one read and `tgfs down` on a loaded
host gave 4 partial results in 2,046 first scans; 0965db2 gave some too. Two causes were found:

- A sibling of the ranks was in the middle of `execve`, and counted as a possible rank whose memory blocks. The probe now
  waits up to 100 ms for the end of the exec.
- From reading the code: a shell that exits during its probe has no `exe` link, and so passed for an unknown program. It now
  counts as exiting.

After that, about 1 scan in 2,000 still named a live rank in `missing_members` without an error. Probes run in parallel, so
`sleep` could be read while its shell lived, and the shell after its exit. Without a parent, `sleep` was a second task, and
won against a rank whose parent was PID 1. It had exited by the time it was opened, and that error was dropped. A process
that is being reaped shows the parent 0, with the same effect.

The fix has three parts, each with a test that forces the order through the probe's callback:

- A probe reads `stat` again at its end, and starts over after an exec or the start of an exit.
- A process whose parent has exited is read again, even within one scan.
- A rank that cannot be opened is absent with that cause.

## Unrelated processes

Any new PID, and any CPU time of another user's ancestor such as `slurmstepd`, sent an open to a worker thread and rebuilt
the jobs. Both are now checked on the calling thread, with calls that cannot block. A new process of the same user still
needs the worker: it may claim a rank, and reading its variables can block.

## No momentary state

Until 0.4.0, a parent beside another program was the rank if it was not waiting just then: not in `wait4`, not running, and not in a sleep of at most 60 s. Four cases
record how a stop or a read changed that result, because Linux rewrites the timeout of an interrupted call. A vote of the node's ranks, by their CPU time, overrode it.

| option | outcome |
| --- | --- |
| Keep the first result | Rejected. Just after its `fork`, a wrapper can block in `vfork` or on the pipe that reports the `exec`, which would make it the rank for good. |
| The parent is the rank unless something proves a wrapper | Rejected. A `stop` would be complete while the solver of a Python driver runs on. |
| Every such parent is ambiguous | Rejected. Three cases have a compiled rank with a monitor, which was a rank in 0.4.0. |
| Ambiguous if the parent's code imports a function that awaits a child | Chosen. It changes only with the loaded code. A static program, or one whose memory Yama hides, counts as able to wait. |

The cost: an interpreter without MPI, PyTorch or NCCL is ambiguous for as long as it has an unknown program as its child, also while it sleeps or its peers work.
Nor does a peer that runs only one of two candidates decide between them any more.
CPU time remains in two places. It casts doubt on a parent that merely names its child in its arguments, and keeps a compiled program in an open group.

A stopped rank keeps its role, because a descendant that loaded MPI meanwhile took it, and `where=state=stopped` then missed the stopped process.

MPICH's spawned groups were numbered by counting on each host until the number was readable, which merged groups on different hosts. Splitting by `MPI_LOCALRANKID` would still merge two groups
after exits, so such a rank is now a job of its own.
