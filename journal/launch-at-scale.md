# The launch of 160,000 nodes

Launch to first answer took 19-39 s on 32 machines of 8 cores, against a target of 10 s, and the first read 3-7 later ones, against 2.

## Questions for many machines

1. With the front end's loop no longer saturated, which phase of the launch is the longest, and what do the slowest machines do in it?
2. What does the first read do that a later one does not?
3. Do ten launches in a row succeed?
4. How long do the replacement of a front end, its recovery, a takeover and `tgfs down` take?

## The floor

| part | cost | at 160,000 nodes |
| --- | --- | --- |
| A node server: `fork`, about 190 page faults, sockets and one handshake | 1.4-1.7 ms of its own CPU time, and 0.7 ms of its relay's | 5,161 daemons take 15-18 s of a machine's CPU time, or 2.1 s on 8 cores. On memory that the virtual machine has never touched, 24 s. |
| The workload of 39 MB | Parsed before the front end listens, and then by each machine | 0.5 and 1 s |
| The front end: decode, look up, save and answer a join | Estimated at 3 us | 0.5 s, beside the forks |

So a launch needs about 4 s and the first read. A machine from which its host withholds half of the CPU time needs twice that.

## The front end

One machine cannot run 160,000 daemons, so `tgfs_joins` runs their state machines in one process. Time is virtual: the front end's steps take
their CPU time, and each machine starts a daemon every 0.4 ms. `--slowdown` multiplies both. One run each, on a busy machine, in ms:

| design | launch | the loop's CPU time | longest step | launch with `--slowdown 3` | with `--slowdown 6` |
| --- | --- | --- | --- | --- | --- |
| The floor of this model | 2,565 | | | 6,694 | 12,887 |
| a2555a5f | 3,796 | 3,760 | 105 | 12,336 | 27,619 |
| The session record is updated, not rebuilt | 3,128 | 2,595 | 98 | 11,752 | 27,552 |
| **Also the changes below** | 2,676 | 1,275 | 32 | 7,004 | 13,542 |

The loop was saturated in the first two designs, so the first change alone gained little: smaller batches meant more saves, and a slower launch more plans. The others were measured only together. A profile of the second design gave their shares of its 3.4 s:

- **Plans, 0.9 s.** Each read every entry of the roster, compared every route, and copied a hash table of child lists. A plan now reads the changed entries, and otherwise passes over arrays of integers.
  That is still linear, and its delay grows with the roster too.
- **Lookups of names, 0.6 s.** A join looks its name up about ten times, in what was a table of linked nodes.
- **Range sets, 0.5 s.** An erasure moved all later ranges three times.
- **A second save of each join,** after its admission. It also raised the roster's version, which caused another plan.
- **Unbounded batches.** A save now takes at most 4,096 joins. With a disk that needs 0.1 s for a save, 160,000 joins therefore take at least 4 s.

A change of the job history, which an open can make, saved a snapshot of the whole roster. It is now an update.

**Wrong guesses.** The health report, which is rebuilt after each message that changes it, takes 4% of the loop. The front end's children stay few: it had about 500 links, most of them
for the first joins of each machine. No rejoin or fallback to a direct join added to that, even with `--slowdown 6`. These were left as they are.

## Plans that moved every daemon

The simulation's daemons name their parents, but those of ssh, srun and the other launchers do not. Each plan split the nodes that had joined into even groups, and gave out the relays from
the newest on. So nearly every node moved in every plan. `tgfs_joins --no-preferred-parents` counts the links, of which each daemon needs two: one for its join, and one to its parent.

| nodes | daemons | a2555a5f | now |
| --- | --- | --- | --- |
| 4,096 | 4,228 | 61,765 | 11,420 |
| 16,000 | 16,516 | 265,867 | 39,390 |
| 32,768 | 33,824 | 465,450 | 73,540 |

| option | verdict |
| --- | --- |
| Plan rarely while joins arrive | Not built. The last regrouping would coincide with the first read, and each slow host would still shift every boundary. |
| Keep each daemon under its first parent | Not built. Neighbors would be scattered, and a successor could not derive the tree from the roster. |
| **Plan with placeholders for the expected nodes and their relays** | The final tree is as before, except that surplus relays are the last to join, not the first. Nodes whose relay is missing take free slots, so the fan-out holds whenever it did. |

A front end that expects no nodes still regroups as they join, and the removal of an absent node now regroups once.

## The first read

A node server took 9-12 page faults in its first read, which made that read's CPU time 103 us against 50: six for code, and three for its stack. At its admission it now runs the parser, the expansion and the
filter on constant data, and touches 20 KB of stack. That leaves 0.2 faults. It moves about 50 us a daemon into the launch, and a real node reads only the pages of its program that the first read would.

At 16,000 nodes the front end used 47 ms of CPU time for the first read and 17 for a later one. Of the difference, 13 ms were the handshakes of one bypass, which the slower read had caused, and 5 ms page faults.

## Many machines

The workload is written before the clock starts. Generating it took the machines 14 to 30 s, and the earlier figures include the time by which the slowest one followed the front end's.

Each cell is one launch, in the order of the runs. Every result was complete and equal to that of a2555a5f. The hosts of the second cluster withheld up to 36 s of CPU time from one machine in one launch.

| cluster | code | launch to first answer, s | the front end's CPU time until then, s | first read, ms | median of the next five |
| --- | --- | --- | --- | --- | --- |
| First | a2555a5f | 9.4, 11.3 | 9.1, 9.5 | 713, 2,086 | 218, 326 |
| | 6791dcce | 12.5, 6.3, 7.9, 6.6 | 5.5, 3.0, 3.8, 3.5 | 879, 603, 856, 702 | 204, 211, 327, 371 |
| Second | 6385dd68, with the warm-up | 15.7 | 4.9 | 2,971 | 718 |
| | a2555a5f | 15.8 | 12.3 | 2,009 | 530 |
| | 6791dcce | 12.3 | 4.3 | 1,949 | 453 |

The first launch of each cluster ran on untouched memory. Those of 12.5 and 7.9 s ran beside `perf`, and the former may include a machine that was still writing its workload.

**The machines now decide.** With a2555a5f every machine took at least 6.4 s in the first cluster and 9.8 s in the second, and was idle for more than half of that, waiting for the front end. Now the median one takes 3.1 and 3.7 s. The
slowest took 5.1 s, and 9.4-11.4 s where 36 s were withheld from it. **So 10 s are met on the first cluster and missed on the second.** Three quarters of a machine's time are the kernel's, and in a first launch a third is the clearing of new pages.

**The first read misses two later reads,** with 1.9-4.3. The one run with the warm-up was a first launch, so it does not show that change's gain.

| 16,000 nodes, on 6385dd68 | s until a complete open and read, which takes 0.13 |
| --- | --- |
| The front end is killed, and its supervisor replaces it | 0.23, 0.20, 0.22 |
| It is paused | 2.49, 2.51 |
| It is killed with its supervisor; from the start of `tgfs up` | 0.28, 0.30 |
| The same with a standby on that machine, which takes over after 1.6 s of silence | 1.81 |

A standby had the state 0.04 s after its start. `tgfs down` took 0.8 s at 16,000 nodes, and 1.8-5.0 s at 160,000 with either code.

## Ten launches

On a third cluster, 6385dd68 was launched ten times at 160,000 nodes. The other builds ran after the first and the second. All succeeded, and gave one answer, which a model checked.

| code | launch to first answer, s | the front end's CPU time, s | first read, ms | that, in later reads |
| --- | --- | --- | --- | --- |
| a2555a5f | 12.6, 13.1 | 11.8, 11.6 | 1,306, 1,752 | 3.0, 3.1 |
| 6791dcce, without the warm-up | 8.8, 9.0 | 3.9, 4.0 | 1,498, 1,374 | 3.5, 3.8 |
| **6385dd68** | 6.8-8.6 | 3.6-4.3 | 420-878 | 1.2-1.6 in six, and 2.2-2.9 in four |

So the warm-up halves the first read. In the four slow ones, the front end used 120-240 ms of CPU time, against 90-170 in the others and about 70 for a later read. It builds the member table and fetches
the stacks, and each of those launches had one to five hedges.

At 16,000 nodes, three alternating launches took 1.06-1.27 s, against 1.19-1.43 for d55b0bcb. With the workload's generation inside the timed span, the same machines had seemed slower than d55b0bcb.

| until a complete open and read, s | 16,000 nodes | 160,000 nodes |
| --- | --- | --- |
| The front end is killed; paused | 0.15-0.19; 2.4 | 1.4-1.8; 3.5-3.6 |
| A standby takes over after a kill; a pause | 1.7-1.8; 2.5 | 2.7-2.9; 3.8 |

The logs of these launches have five steps of the front end's loop above 50 ms, with at most 75. Another launch had one of 103.
