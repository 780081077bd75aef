# The history checker

## Problem

The simulator has ground truth, but no sockets, FUSE or scheduler. A check of real daemons sees only what clients see,
and must work at 512,000 ranks without knowing which faults occurred.

## Design

- Every write is a unique mark, so a `history` file shows duplicates and order directly.
- A restart erases histories. Instead of a list of restarts, the checker uses the fact that a group pins its processes.
- Sets are bit masks over the runs of ranks that no result divides, and histories are stored as deltas. A recording of
  60 s at 16,000 nodes (348 operations on one overloaded machine) took 88 KB; recording and checking took 3.4 s of CPU time.
- Real processes only count signals: the kernel delivers different real-time signals by number, not in order of arrival.

## What it found

80 runs of four scenarios had 536,844 operations and 4,542 faults, and no violation of promises 1 to 4 or of liveness.

| Finding | Resolution |
| --- | --- |
| 63 calls were late: by up to 21 ms with `timeout=200ms`, and 38 ms with `1s`; none with `5s`. The load average reached 900 on 32 cores. | The margin before a short deadline grew from a twelfth of the timeout (at most 50 ms at `1s`) to a fifth, at most 100 ms. Members get that much less time. Then 0 of 91,762 calls were late, but under a lower load, so the comparison is weak. |
| Library calls failed with `ETIMEDOUT` at a paused front end. | Documented behavior that the checker lacked. It accepts it only if the pause extends past the deadline. |
| Connections were refused just after a front-end restart. | The fault injector recorded the end of the fault before the front end was ready. |

One bug came from reading the protocol, because the scenarios kill a daemon before they start its successor. A paused
node server that had been replaced applied a buffered `stop` after its successor's `resume`. No protocol message can
overtake that buffer, so the successor now ends its predecessor. It tries SIGTERM first, because after SIGKILL
the processes that the predecessor had stopped would stay stopped.

## Independent check of e7ee7e7

Each check ran once, and none failed.

| Check | Extent |
| --- | --- |
| Histories: four scenarios, seeds 9101, 9102, 9111, 9112, 9121 and 9122; 35 s, 6 clients, timeouts of 5, 1 and 0.2 s | 24 runs, 54,689 operations, 861 faults |
| Reads, quorum, relay faults, stragglers, churn and overflow through the mount | 64 nodes on both layouts; 16,000 nodes scattered, and reads and quorum also in runs |
| Simulator | 20,000 new seeds |
| Exports on 16 nodes during 28 relay faults | 396 replacements and 396 appends: no torn file on the sampled node, and each line once and in order in every file and in `tgfs tail -f` |
| The further guarantees, by hand | All but faulty plug-ins and the replay of a closed group, which only the test suite checked |

The histories have at most 27 nodes, and the load average fell from 150 to below 10 after the first eight runs, so they
say little about short deadlines on an overloaded host. The checker does not cover exports, `max_bytes` or plug-ins.

The four scenarios were repeated on two fresh seeds each after the fixes to the ssh agent and the tools' options:
9,281 operations and 255 faults, with no violation.

## Independent check of real ranks and the first read

### Promises

| Promise | How the record was checked |
| --- | --- |
| 1, and invariant 2: every member is accounted for, and `complete` means that nothing was undecided | Outcomes and missing members partition the selection; classes hold exactly the `ok` members; the label, the exit status and `tgfs_is_complete` agree. Each node is in the output of `top`, `grep`, `tail`, `diff` and `cp`, or is named. |
| 2: at most once | Each rank counts queued signals: at least its `ok` writes, at most those and the `unknown` ones. |
| 3, and invariant 3: fixed membership, and never another process | A stack names its process, which must be that rank, have started before the open returned, and stay the same for the descriptor. |
| 4, and the first read | A stack names its phase, which must have lasted into the read, or into the open if the manual allows its sample. A read has a higher number than each write that returned before it. |
| 5: deadlines; no healthy member is absent | Each call returns within its timeout. At 5 s, an absent rank needs a move or a fault of its own node. |
| Invariant 4: a read changes nothing, and no process stays stopped | A rank's phase never exceeds its sleep and its run queue time by 0.3 s. The kernel's state agrees with `stop_for`, `resume` and the lease, also after `tgfs stacks --stop` is killed. |
| Invariants 5 and 6: no waiting behind large reads, bounded memory | Four concurrent reads of 82 MB, and 48 clients that abandon half of their first reads. Contents are compared, and each daemon's peak stays below 256 MiB. |
| Names survive a resolver's failure | Moved ranks run an executable with a new build ID, and half of their nodes fail during its first read. |
| Tools | `diagnose` names the planted rank, or is partial and undetermined. `cp` leaves no torn file. `tail -f` prints each line once and in order. |

Invariants 7 to 9, plug-ins, hung file systems and Python frames were left to the test suite.

### Method

The history checker does not look inside a real stack, and has too few nodes for the routing of a few ranks. So a separate
program ran 68 real node servers, each in a PID namespace, under 17 relays with a fan-out of 5. Each of 272 ranks spells
its identity and a phase counter in 28 nested calls, and logs the end of each phase in shared memory. Ranks sleep for
milliseconds, sleep for up to a second, or spin. Every few seconds six ranks move to other nodes.

Up to 14 clients used the mount, both libraries and the tools, with timeouts of 5, 1 and 0.3 s. Relays and nodes were killed,
paused and cut off, and the front end paused. Some runs had all processes, with 34 spinning ranks, on four or two cores.

### First pass: 1f6b9f9 to d755234

| Check | Extent | Violations |
| --- | --- | --- |
| Simulator | 50,000 new seeds | 0 |
| Histories: four scenarios, seeds 71001 to 71003, 40 s | 12 runs, 29,712 operations, 480 faults | 0 |
| Reads, quorum, relay faults, stragglers, churn and overflow through the mount | 64 nodes scattered, 256 in runs | 0 |
| Real ranks | 19 runs, 78,295 records, 1,147 faults, 2,772 moves, 1.3 million stacks | Below |

No result had a wrong content, process or membership, and no signal arrived twice. There were four faults:

| Symptom | Cause | Fix |
| --- | --- | --- |
| Ranks that wake often stood still for 1 s, and reads of them failed. | [The caller and the tracer waited for each other.](stopping-threads.md#no-thread-stays-traced) It first looked like load, but the ranks' run queue time was 0. | 2c09ca7 |
| The tools called the ranks of a missing node "not found". | The text ignored `missing_nodes`. | 5776c8a |
| A slow member timed out after a slow `where`. This one came from reading the code. | [The open used up the first read's time.](one-round-trip.md) | 8d3ab03 |
| Beside a large read on a starved host, healthy nodes were missing. | [Late batches left the window.](memory-budgets.md) | d755234 |

Other reports had causes outside the product:

- After the fixes, one read was late and lacked a healthy node. The front end had waited for a core for 5.6 of 5.9 s.
  The late calls of earlier runs have no such measurement.
- One rank stood still for 2.5 s: its node server was paused during the copy. The manual now says so.
- Five stacks seemed older than a write. The rule was wrong: the write had ended during the mount's lookups, before the
  sample. It now compares operation numbers.

Left as it is: while any node is missing, `diagnose` is undetermined about a job whose ranks all wait, even if all have answered.

### Repeat on dc14a05

Each check ran once, with new seeds, and none had a violation.

| Check | Extent |
| --- | --- |
| Simulator | 20,000 seeds |
| Histories: four scenarios, seeds 81001 to 81003 | 12 runs, 30,489 operations, 565 faults |
| The six checks through the mount | 64 and 256 nodes |
| Real ranks | 4 runs, 26,758 records, 268 faults, 810 moves, 454,077 stacks |
| 48 clients with large and abandoned first reads | 5,791 opens; peaks of 220 MiB at the front end, 154 at a node and 19 at a relay |
| A read of 64 MB at 400 Mbit/s | It and the 8 small reads beside it were complete. |

## Independent check of shared trips and the new sampler

The promises are those of the table above, and the manual's new ones: a shared trip is as fresh as each call, an open sees
each earlier start, exit and `execve`, `release` ends one lease, and reads never refuse a `resume`.

### Method

The history checker barely tests shared trips: `history` is never shared, and the sum of the ranks never changes. It also
reads no content of a real stack. So a separate program ran 42 real ranks on the hosts of the `network` scenario. Two of the six
node servers had `perf_event_open` refused, and four joined through relays.

- A rank spells its identity and phase in 28 nested calls. Every 4 phases it replaces a library with one that has equal code
  and other names, and every 32 its executable. It counts early returns, short transfers and signals.
- About twice a second a rank moves to another process, in half of the cases with an overlap.
- Twelve clients use the mount and the library, with timeouts of 5, 1 and 0.2 s. Two check each `stop`, `stop_for`, `release`
  and `resume` against a shared read. Further clients are killed during their reads.
- The faults are those of `network`, kills of node servers about five times a second, and the loss of the roster.

| Check | First pass, fd929df | Repeat, c8fff46 to ee08ca0 |
| --- | --- | --- |
| Simulator, new seeds | 20,000 | 20,000 |
| Histories, five scenarios | Seeds 310001 to 310003: 57,340 operations, 540 faults | Seeds 320000 and 330000: 30,067 operations, 317 faults |
| Real ranks | 66,660 operations, 266 faults, 430,975 stacks | 41,487 operations, 339 faults, 351,925 stacks |
| Open files that fit in the budget, before and after mixed operations | 7,281 and 7,229, after 6,306 | 6,877 and 6,833, after 5,155 |

The last difference is about 1 MiB. `results/` kept about 1,000 more reports by then, but we did not separate that from a leak.

### Findings

Promises 1 to 4 held in every run. No stack was stale or of another process, no stop state was wrong, and no thread stayed stopped.

| Symptom | Cause | State |
| --- | --- | --- |
| 471 stacks had the function names of another file. | The file was replaced between the snapshot and the unwinding. | Reduced to 4 by f28d265 and c40f952. Those ranks also replaced a library during the read. **Open.** |
| 44 stacks lacked frames, mostly as `[anonymous]`. | Probably a failed load after an `execve` or `dlclose` that was cached. | Reduced to 2 by the same commits. **Open.** |
| 14 ranks had short transfers although perf events were allowed. | `registers` and `variables` interrupted a thread that had left its sleep. | None since f28d265. |
| `resume` failed with `ENOMEM`. | [About 7,300 open files used up the budget.](memory-budgets.md#a-reserve-for-commands) | Fixed by d7f85a2. |
| Seed 31006953 of fd929df lost four healthy nodes. | Most relays had failed, and the limit on bypass links was scaled down. A relay without links declined only after 1.8 s, and the proxy did not finish. | **Open.** Declining at once behind a silent host was not tried. |

The manual already had these exceptions:

- 34 calls with `timeout=200ms` were late by up to 90 ms, in runs with load averages up to about 150 on 32 cores.
- In the repeat, three transfers were short without perf events, and `sigtimedwait` accepted `SIGURG` twice.
- Two seeds had a node that recovered below failed relays, and one a slow member whose relay was cut off late.

### At 160,000 nodes

Two runs on 33 machines had the same five faults: a machine with a top relay cut off for 12 s, four machines cut off in one
direction for 12 s, one paused for 10 s, a power loss and a lost machine. Five clients read all 5,120,000 ranks, and one wrote.
The second run, on f483b42, added three clients of the history checker.

All 573 reads accounted for every rank within their deadlines, and 514 shared a trip. The 66 that overlapped no write showed the
last one. The checker's 207 operations kept the five promises. These findings led to [recovery-under-load.md](recovery-under-load.md):

- In 3 of one client's 36 reads, 76 to 2,506 nodes of machines without a fault were absent, up to 13 s after a partition had ended.
  The first run did not record which nodes were absent.
- The last nodes of the four machines returned 30 s after the partition had ended. The front end discarded 34,707 replies in
  that run, so hedges may prolong the overload.
- Two listings of all ranks failed with `ENOMEM` beside the other clients.
- After the first run, cutting the front end off for 6 s took its peak memory from 208 to 322 MiB.

Not covered: Python frames, plug-ins, hung file systems, a node server's full budget, and invariants 7 to 9 and 11. The loss of the roster was
exercised only in the first pass.

## Independent check of the single read path and of recovery under load

The promises are those of the two sections above. The manual adds that sessions don't disturb each other's stop states, that equal
names get different labels, that walks and working directories outlast the eviction of inodes, and that a diagnosis changes nothing.

### Method

The history checker's unit tests reject forged records for each of the five promises. But it reads no content of a real stack,
`stop_states` has no faults, and `attach` can't tell whether an absent node was healthy. Separate programs covered these gaps:

- The 42 real ranks of the previous section, and a variant whose ranks call `fork`, `vfork` and `pthread_create`.
- Python ranks of four versions that spell a phase in their frames, at a depth that changes with it.
- 24 libraries that each define `solve`, whose ranks start while resolvers fail.
- Two sessions that diagnose, read, stop and resume the same ranks while their node servers are killed.
- Four readers of 16 files whose size jumps between 10 bytes and 7 MB, beside small reads and `resume`, with paused relays.
- `find`, `du`, `cp -r`, `tar` and a `cd` loop over 20,000 to 90,000 entries, beside five idle shells in the mount.

The repeats ran on six shared cores, at load averages of 115 to 470 on 32. The first pass was not confined to them.

| Check | First pass, f1ca2ab and dd61e61 | Repeat, 8b5febc | After the last fix, b886cd8 |
| --- | --- | --- | --- |
| Simulator, new seeds | 10,000 | 10,000 | 10,000 |
| Histories of the five scenarios, and of 1,000 nodes: operations, faults | 14,985; 239 | 14,888; 276 | 12,115; 244 |
| Real ranks: reads and writes, faults, stacks | 25,137; 309; 338,533 | 6,327; 208; 60,907 | 6,263; 246; 73,486 |
| Python stacks, faults | 22,559; 18 | 18,883; 15 | 10,346; 13 |
| Labels of `solve`, faults | 103,638; 75 | 110,348; 82 | 121,744; 66 |
| Two sessions: states, diagnoses, kills | 2,280; 37; 32 | 2,739; 30; 31 | 1,716; 29; 41 |
| The front end's peak under large reads, MiB | 166 | 196 | 187 |

The five scenarios (10,495 operations, 134 faults) and the two sessions ran once more on 8978210.

### Findings

Promises 1 to 4 held in every run. No stack was stale, of another process or named from another file, and no stop state was wrong.

| Symptom | Cause | State |
| --- | --- | --- |
| A loop that entered 20,000 ranks made other shells' working directories fail with `ESTALE`. | Entered directories were evicted by age. | Fixed by 5c1e665, which looks working directories up in `/proc` first. |
| One healthy rank failed with `EAGAIN`. | After an `execve` during the read, no snapshot of a thread that was never paused could be proven, and only a proven one was checked for an `execve`. | Fixed by b886cd8. |
| In seed 53004881 of b886cd8, two healthy members are `timed_out`. | A node counts its budget from when it reads a request. It was paused for 0.7 s, then waited for a stuck member, and so replied too late. | **Open.** The front end's last direct request could shorten the node's deadline; this was not tried. |
| 39 stacks inside `__clone3` lacked `pthread_create` and its caller. They were marked `[inferred callers]`. | Not confirmed. The search for a return address skips the right one. | **Open.** |

The manual already had these exceptions:

- 80 calls with `timeout=200ms` were late, by up to 60 ms. Six of them failed two runs of `stop_states`. We did not measure their
  waits for a core. No call with a longer timeout was late.
- `sigtimedwait` accepted `SIGURG` eight times, and two transfers were short without perf events.

### At 160,000 nodes

One run of 162 s on 33 machines had the protocol of 2e5c22c. Four history clients, four readers of all stacks and one that listed all
ranks used timeouts of 1, 5 and 8 s. Each stack was compared with that of a read before the faults.

| Fault | The last call that lacked its nodes started this long after its end |
| --- | --- |
| A machine with a top relay is cut off for 12 s. | 1.7 s |
| Four machines are cut off in one direction for 12 s. | 1.6 s |
| A machine is paused for 10 s. | 2.7 s |
| The front end's machine is cut off for 12 s. | None started after it. |
| One machine loses power, and another is lost. | They did not return. `tgfs down` named them after 2.8 s. |

The table counts calls with timeouts of 5 s or more, none of which lacked a healthy node. The 566 operations of the history, with 138
writes, and the 257 reads of all stacks kept the five promises. No call failed with `ENOMEM`. The front end peaked at 229 MiB, and the
largest relay at 136 MiB.

Not covered: plug-ins, hung file systems, a front-end restart or a `down` during a partition at 160,000 nodes, and invariants 7 to 9.
Invariant 11 was checked on two jobs only.

## Measured stalls instead of allowances

On a saturated host, the checker had two allowances: three timeouts a history without any fault, and no liveness rule at all for a call with
`stragglers=skip` that had skipped anything. Both would hide a real bug on an idle host too.

The recorder now samples `schedstat` of the session's daemons and of its clients, their uninterruptible sleeps, and each CPU's steal time. A timeout needs
0.125 s of such stalls of the front end and the client in the call's last third, which is half of what it takes. A skipped healthy node needs 0.1 s of one
daemon's, and only that node's absence is excused. The recorder can't tell a forked node server's name, so any daemon's stall counts.

The cuts of the `network` scenario dropped only TCP, which the datagrams repair. Two of three now drop UDP too.
