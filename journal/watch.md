# `tgfs watch`: two state machines, and all steps of a Slurm job

## Problem

In 45240b1, `watch` was one function of 150 lines with ten flags. Its decisions could be tested only by scripts, of which 22 started
a Slurm cluster, and each fix added a flag. Four of its cases still failed:

- It judged the step with the most ranks. If that was an idle server, the manual's line cancelled a healthy job. The defense was a guess: if an
  "unconnected" command could end the wait, it looked at the other steps for 3 s. That missed a slow step, short steps and a serial command.
- With a Slurm job's ID, it took the end of a step for the end of the job.

## Design

`StallTracker` decides when to sample, report and exit, and `EndDetector` whether a job without a responding rank has ended. Neither does I/O or reads a
clock. `WatchTarget` says which jobs are watched. Two tables and 3,000 random timelines test the machines in 0.3 s.

A Slurm job is the target, and its steps combine as ranks do: one that works makes the whole progress.

| When does a hung step give status 4? | |
| --- | --- |
| Always | Rejected. The proof is about one step, and the user cancels all: one deadlocked member of an ensemble would end the others. |
| If all steps are hung | Rejected. An idle server or shell is only `stalled`, so it would hide every hang. |
| If it is the largest | Rejected. That was the guess behind the three failures. |
| If the others are stalled or hung | Chosen. Beside a busy monitor step there is no status 4, but the hang is reported, and naming the step restores it. |

These options were compared by their results on the table's scenarios, by reasoning; only the last was built.

A proof that follows a reported stall must last for `--after` again, because the natural response to the report is to attach a debugger. That stops a rank,
and can close the graph.

A step of `sleep infinity` is `hung` by proof, and is also the usual placeholder that a batch script ends. Beside such a step, the script and its
commands are therefore sampled as a further step. They are not sampled otherwise, because a monitor in the script would then hide every deadlock.

## What changed on the way

- The first version kept one evidence file open for a whole stall. Evidence is cumulative, so one early event then kept a real deadlock `stalled` for ever.
  Each `--after` of a stall now has a new file. This also replaced the second, overlapping observer of 45240b1.
- An undetermined window first stayed open for `--after` plus 30 s. A rank that blocked right after the first sample kept it undetermined, and a hang
  with `--after 10s` was reported after 49 s. Such a window is now replaced, with a length that doubles, because a slow loop needs a long one.
- At first a stall was reported only if all steps were stalled. `vmstat` in its own step reads enough of `/proc` to be `progressing`, and hid the main step's stall.
  An I/O-bound solver looks the same, so the largest step's stall is now always reported, and only the exit needs all steps.
- The batch script was always `progressing`, because `tgfs watch` is its child. Evidence now leaves out tgfs's own programs.
- The node timeout first counted while Slurm had suspended the job, so the first round after the resumption would have ended the watch. It counts only while the job runs.
- A stall and a later hang put two reports into `--output /dev/stdout`, which `--load` refused. It now shows the last.

## The report's version

A reader of version 2 shows an unknown verdict as `undetermined`. So a `stalled` report has version 3, which that reader refuses, and every other report keeps
version 2.

## Steps between two searches

No search interval sees every step, so `watch` asks `sacct` before it ends a job, and counts a step that has ended within `--after` as progress. The batch script's reaped
children would need no accounting, but a monitor loop in the script would then hide every hang. The query was tested with a mock of `sacct`, not with slurmdbd.

## The first failure

The earliest timestamp named an innocent rank in 5 of 24 MPICH crashes. A timestamp says when a node server noticed a zombie, and Hydra reacts to a closed
socket before the failing rank is one. Hosts' clocks differ too.

| option | verdict |
| --- | --- |
| The kernel's time of an exit | Not available without `taskstats` or a tracer, which need rights or disturb the job. |
| Only the order of arrival | Not enough: Hydra's victims can arrive first. |
| Rank the kinds of end, and name all candidates without an order (chosen) | A fault or a status outranks `SIGKILL`. Two ends have an order only if they arrive in two results, or 5 ms apart. |

It delays the report of a failure other than a fault by 300 ms, and reads the ranks' `status` once more at each refresh.

Two pairs look alike from outside, and stay open. A canceled job whose ranks handle `SIGTERM` ends with `SIGKILL` for all, as MPICH's does after `MPI_Abort`; `watch` gives
both the status 6 and names no single rank. A wrapper's probe that exits with 1 looks like its program's failure until the wrapper goes on.

## Evidence of order

The two rules of the previous section were no evidence. A preempted monitor thread puts 5 ms between two exits of one `poll`, a paused node's
result arrives late, and two exits that are 1 ms apart had no order at all. The last made a test of a cancellation fail in CI.

| evidence | |
| --- | --- |
| One `epoll` instance for all pidfds (chosen) | The kernel appends to its ready list in each exit, so the list has the order also after a pause. The node server turns it into increasing times. |
| A read of `status` after the first abnormal end (chosen) | A rank that is alive then ends later, whatever the clocks and delays. It costs one round trip, once. |
| The age of each event, with bounds from the monitor's polls | Not built. It would order exits of two hosts that are over 100 ms apart while `watch` is delayed, but a class has one time for all its members. |

The cost is precision: ends on different hosts within that round trip are now all candidates, where the clocks used to pick one.

## The ledger of exits

The thread of a job counted exits, and forgot the count whenever it reopened `events` or ended. `ExitReader` has sets instead: a rank is pending in some group, has exited,
or is lost. An older group stays open while only it can deliver an exit. A model of four nodes with pauses, restarts and failing calls found two faults in
my first version, at its seeds 214 and 6506. Both came from assuming that the two opens, of `status` and of `events`, find the same members.

`watch` waited 3 s for that thread, and then exited with 0 whatever it knew. It now goes on while a reachable rank's exit is unread.

## A script's commands

The pair of a probe and a failing program differs in what follows. A status counts at once if the process had loaded MPI or a framework, or had no wrapper. Otherwise it waits for the wrapper's end, and
is dropped if the rank gets a proven program. A later command without such proof drops nothing, because `./program; cp results` looks the same.
