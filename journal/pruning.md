# Asking only a job's nodes

## Problem

Every open asked every node. One rank by its job's path took 72-78 ms at 16,000 nodes, as long as the whole job. With 1,000 jobs that are each
sampled every 10 s, the tree would carry 100 such round trips a second.

A node server learns of a process only by scanning `/proc`: the kernel's process events need root. So no node can promise that it has no
new rank right now, except by being asked.

## Options

| option | a new or moved rank | a second claim | result |
| --- | --- | --- | --- |
| Summaries in the relays, renewed by heartbeats | Missed until the next scan | The same | Not built. A request already reaches only its targets, so one table in the front end prunes as well, and survives a new plan. |
| The front end remembers the nodes, and asks all if a rank is missing. Only for launchers that start each rank once, and for 10 s (061b73fa). | Found at once | Missed for 10 s | Withdrawn. Slurm reuses a step's name when it requeues a job, and PyTorch's jobs were never pruned. |
| Concurrent opens share one round trip that checks all nodes for claims | Found at once | Found at once | Not built. It bounds the load, but each open still takes as long as asking every node. |
| **The nodes promise to report changes, and a missing rank still asks all** | Found at once | Missed until the node's next scan, 1 s | Chosen. |

## The contract

A `JobWatchOperation` returns a node's claims in all jobs. The node then compares them each second for a minute, and from the first difference or
failed scan repeats a notice each second. The front end asks a node in every open while it has failed, has restarted, has sent a notice or has no
current promise. It renews promises in the background, only after an open that would have gained, so a session with one job pays nothing.

A pruned open counts only if each selected rank has exactly one claim. Otherwise the same operation continues on the other nodes. So an absent rank and
"not found" still have the answer of every node, and the only thing that rests on a promise is the absence of a second claim. A notice that a silent
daemon withholds is late until that daemon is suspect. Opens for writing, named groups, aliases, and `@all` of a job without a size ask every
node. So does a session of up to 32 nodes, where that is one level of the tree.

## Results

One 32-core AMD EPYC VM, three runs, open plus read in ms. The last row is one run on four busy cores, of 061b73fa.

| read | p50 | p99 | baseline's p50 |
| --- | --- | --- | --- |
| A random one of 1,000 jobs of 64 ranks, at 16,000 nodes | 1.5-1.9 | 4.5-6.0 | 0.70-0.81 in a session of its own, which has no relays |
| One rank by its job's path, at 1,024 nodes | 1.17-1.29 | 2.0-2.7 | 1.11-1.22 by its node's path |
| The same at 16,000 nodes | 1.8-2.3 | 108-148, the first of 30 | 72-78 with 45240b1 |
| `find` in a job of 512 ranks, on 16 and on 512 nodes | 639 and 772 | | |

The job's ratio is 2.0-2.5. We attribute the rest to the two levels of relays. Open plus read of a whole job of 16,000 nodes took 80-86 ms, and 75-84 with 45240b1.

## Without promises

The design above gave a wrong answer: for up to 1 s, and for longer behind a silent relay, a `complete` result missed a second claim. No
lease repairs that. A process starts without asking its node server, so a node that sends nothing after the call may have a claim that is
older than the call. A `complete` open thus needs either a response from each node, or a launcher that rules the claim out.

| option | outcome |
| --- | --- |
| A claim counts only from the node's next scan | Rejected. It renames the bug, and breaks "each open sees every process that started before it". |
| The kernel's process events instead of scans | Rejected. The notice still races with the open, and a paused relay withholds it. |
| Prune only where the launcher rules a second claim out | Exact, but it leaves Slurm and PyTorch with a full open for each job. |
| **That, and for all other jobs a check that concurrent opens share** | Built. |

`JobRanks::has_unique_name` holds for Intel MPI (a UUID), Flux (an ID that is never reused), PALS (an application ID) and workloads (whose
parser refuses overlaps). It is narrower than `has_unique_ranks`. Slurm gives a requeued job its old name while ranks may run on a node that was set
down. Open MPI and Hydra derive their names from a PID or a port, which a restarted launcher container has again.

For the other jobs, `ClaimChecker` sends a batch of job names and ranks to all nodes. It keeps no state on them. One round trip runs at a time,
and a call joins only the next one. So 1,000 jobs cost a node at most one small request for each round trip of the tree, instead of an open each. But such an open takes one to two round trips
of the whole tree, and misses the target of twice its own session's time. Reads of an open descriptor ask only the group's nodes.

The check only clears nodes. It skips stragglers and ends after 1 s, and the open asks each node that was not cleared under its own deadline. So the
check needs no rule for the callers' different timeouts, and a hung node is named as before.

The table of `JobLocator` is now only a hint, which an open corrects when it finds ranks elsewhere. The nodes' scans each second, their notices, and the
expiry and incarnations of promises are gone.

A first draft let a node compare its claims with those that it had last reported, which makes the request empty. It was wrong on paper: a survey
that overlaps the check updates that reference, and the front end may not have its reply.

At 16,000 nodes on a loaded machine, the median open plus read of a job of 64 ranks took 1.2 ms with a unique name, against 0.73 in its own session. At 2,000 nodes the ratio was 1.5 in one run and 2.4 in
another, and each level of relays costs about 0.2 ms. With the check it took 108 ms, more than the 74 of reading a job on all nodes. We suspect that its code is cold, since `hot_functions.ld` lacks it.

## Why a reusable name cannot meet the target

The target is twice the job's time in its own session, without missing a second claim. For a name that two runs can have, no protocol meets both.

**Proof.** Let an open be called at time *t* and return `complete`, and let node X have sent nothing after *t* that reached the front end, directly or
through others, before the return. Take a second execution that differs in one event: a process with the job's name and a selected rank starts on X after X's
last such message, and before *t*. Starting needs no consent of the node server, so the front end gets the same messages and returns the same result, which is
now wrong. So each complete open awaits a message that each node has sent after the call. Leases, heartbeats with versions and summaries in the relays all consist of
messages from before the call. They shorten the interval in which a claim is missed, and cannot remove it.

The proof has three assumptions, and a design must remove one:

| assumption | design | outcome |
| --- | --- | --- |
| A rank starts without the node server's consent | A launcher plug-in that blocks the start until the front end knows | Exact, but it needs the administrator, and a hung front end would hold jobs. Not built. |
| Any node can claim the name | The launcher's node list, from `SLURM_STEP_NODELIST` or the controller | It lists one run. The second claim is another run: ranks left on a node that was set down, or the requeued job. Neither is in the other's list. |
| | The run in the name: `SLURM_RESTART_COUNT`, or Open MPI's transport key | Exact, but `4711.0` would then name the first run's leftover ranks after a requeue, and `tgfs watch` follows a job across requeues by its name. Hydra has no such value, and torchrun's agents disagree on theirs. Not built. |
| | The caller names the nodes: `nodes/@cn[1-2]/jobs/JOB/...` | Exists, and asks only those. |
| Each read opens | An open descriptor, or a named group | Exists. The check runs once, and each read costs in proportion to the job. |

**Roofline.** A check is one wakeup and one reply of each daemon. With a host for each node that is one round trip of the tree, so it grows with the tree's
depth. Where 16,000 daemons share 32 cores it grows with their number. At 2,000 nodes on four loaded cores, a check cost each node 32 us and its relay 25 us, against 42 and 28 for a
read of 32 stacks. Its profile is flat: context switches, TCP and TLS, and no function of the scan above 0.5%. So the guess of cold code was wrong, and a check cannot become much
cheaper than two thirds of a whole read.

One session of 16,000 nodes on 30 cores of a loaded Xeon, three alternating rounds of 15 reads, p50 in ms:

| | 16,000 nodes | the job's own session |
| --- | --- | --- |
| Open plus read of all 512,000 ranks | 89-109 | |
| A lookup of a job that does not exist | 65-78 | |
| **Open plus read of 64 ranks with the check** | 59-70 | 0.69-0.71 |
| The same with a unique name | 1.1-2.6 | 0.7-1.8 |
| A later read of the open descriptor, of any job | 0.64-0.72 | 0.33-0.35 |

The earlier 108 ms against 74 did not recur. The check costs less than the simplest other question to all nodes, so its code stays as it is.

By reading, the first read of one rank by its path takes three trips to all nodes: the lookup, the survey that it starts, and the open. That would explain its 100 ms against
70 in 0.4.0. An open that awaits the survey would save a trip, but a hung node would delay it for the survey's timeout. It was not built.
