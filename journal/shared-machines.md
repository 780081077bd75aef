# Machines that host many daemons

## Problem

At 160,000 nodes on 32 machines, each machine has 5,000 node servers and about 160 relays, which are slow, paused or cut off together. The
failure detector judged each link by itself. On a2555a5f:

- Without any fault, 119 operations had 18 hedges and 1,047 discarded replies at the front end. The last machines had lost 10-39% of their CPU time to the hypervisor.
- A paused machine cost three reads of 4.5-4.8 s.

## Question for the cluster

One machine can't show a kernel that gets no CPU time, or hold 160,000 daemons. Do the discards and the worst reads fall there, and does a paused or cut-off machine cost one wait? Is the worst read that of 0.4.0,
and do scattered silent nodes cost one wait under 16 readers?

## The model

`HostProber` now gets its clock, timer and sockets from its caller, so the simulator runs it. `SharedMachineTest` has 2,048 nodes on 16 machines, whose messages and timers queue for
processors. A machine can be slow, paused with or without its kernel, or cut off. The model showed each fault of the real runs.

## Design

**A bypass to the relay's own host helps only if the fault is the relay's.** `HostSampler` finds that out with heartbeats to three nodes, which cause no reply that could overlap. The relay gets three times as long as the
first of them, so the delay follows the machine's load.

- While the host is late or silent, even the relay's children on other hosts are not asked. The operation awaits that machine anyway, and their replies wait in its socket buffers.
- A host's silence stands for all its daemons. A pause does not, because `SIGSTOP` can spare any of them, so after 1 s each node is asked, without the backoff.
- The time below an unresponsive relay counts for a node, but only beside 1 s of its own lateness, or 0.6 s of its own silence.

Five other sources of work for a slow machine are gone:

| source | now |
| --- | --- |
| The front end dialed 64 silent nodes at once, and each reply made it discard a merged one. | If more than 64 are silent, it waits 0.44 s. |
| It dialed 16 late nodes once the operation was 1 s old. | Once those nodes have been late for 1 s. |
| A health check asked the nodes that had just been stragglers. | Not while an operation awaits them. |
| Each node got a probe after 125 ms. | After 375 ms, if its parent awaits more than 8. |
| After its first flush, a relay sent its results every 5 ms. | After half of the request's age, at most 100 ms, unless only stragglers remain or the deadline is near. |

All bypass links now draw on one token bucket, from which those of silent relays may borrow 512. The prober accepts a late response, and a wait for a socket is no silence. A tick's own delay is deducted from the silence that it finds.
These changes were measured only together.

| option | outcome |
| --- | --- |
| A longer hedge delay for each relay that was late | Rejected on paper. The first stall still costs the duplicates, and the delay is an estimate. |
| Separate replies for a relay's own host, so that a hedge overlaps less | Not needed once the hedge waits. |
| Infer a pause from the sample too | Rejected on paper. It would lose a node that runs; see `NodeThatRunsOnAPausedMachineContributes`. |
| Move all relays' work off a slow machine | Rejected on paper. Its 5,000 nodes would each need a handshake, and then a message through its network. Only a top relay's children on other hosts move. |

## What failed

- A relay that resumed was hedged at once: it answers heartbeats 50 ms before its first keepalive, and so ended the sample without any progress.
- A lost relay got a new attempt at each tick when no link was left for its sample. A front end that had been cut off then caused 810,000 messages in a second.
- Waiting 0.5 s before the bypass to other hosts made two lost machines, one below the other, cost 1,487 ms. The wait is now 0.4 s, happens once, and counts for the second machine.
- The health check was a wrong guess for a doubled message count. The cause was the first item.

## Measured

In the model, in virtual ms. Each cell has the machine with a top relay, then one without. A healthy read takes 83 ms, and a machine receives about 300 messages for it.

| condition | before | after |
| --- | --- | --- |
| The kernel stalls for 120 ms | 405, 290; 146 and 16 new links | 210, 215; 3 and 6 links |
| For 350 ms | 564, 522; 709 and 454 messages | 439, 443; 317 and 304 |
| Five times slower: the worst of four reads | 1,417, 884; 2,649 and 1,764 messages | 453, 475; 1,310 and 1,239 |
| Paused: the first read, and the second | 4,750 and 1,731; 4,750 and 1,417 | 4,001 and 84; 4,065 and 85 |
| Cut off | 1,019, 1,033; 435 and 450 links | 981, 983; 30 and 24 |

At 160,000 nodes on 32 machines of 8 cores, in ms. The new build also has other changes of that day, and the machines' speed varied more than the builds differ, so only the counts can be attributed.
Every answer without `stragglers=skip` was checked, and none lacked a healthy rank.

| launch, in this order | reads | p50 / worst | hedges | discarded replies |
| --- | --- | --- | --- | --- |
| a2555a5f | 32 | 470 / 1,664 | 13 | 783 |
| New | 61 | 284 / 492 | 0 | 0 |
| a2555a5f | 64 | 191 / 413 | 2 | 79 |
| New | 41 | 309 / 812 | 1 | 34 |

The counts are the front end's, and include the launch. 0.4.0 was not run. The faults ran once each in the first new launch, whose H was 492:

| fault | result | target |
| --- | --- | --- |
| A top relay's machine is cut off | 1,101 | H + 1,200 |
| With `stragglers=skip`: that, and a machine without one | 553 and 566, with as many ranks as the other machines have | H + 250 |
| A top relay's machine is paused | One read of 4,632, then at most 376 | One wait, then 1.2 H |
| A machine without one | One read of 4,576, then at most 251 | The same |
| The paused machine resumes | At most 882 | |

Under packet loss, `bench/run network` ran once for each build, on three cores of a loaded machine. Cells are p50 / worst in ms, and no read lacked a healthy rank.

| condition | a2555a5f | 81c3ef5f |
| --- | --- | --- |
| 1,100 nodes on 10 hosts, 24 reads: no fault | 46 / 58 | 33 / 38 |
| 5% loss | 52 / 87 | 46 / 101 |
| 5% loss, early | 54 / 77 | 48 / 67 |
| A top relay's host, early | 43 / 281 | 33 / 260 |
| All faults with 1% loss, early | 54 / 706 | 39 / 697 |
| 2,400 nodes on 30 hosts with shifted levels, 36 reads: all faults with 3% loss, early | 149 / 854 | 145 / 810 |

## Cost

If a relay hangs together with the three sampled nodes, its healthy nodes wait 1 s instead of 0.25. A `timeout` above 5 s awaits a lost host for longer, which `tgfs cp` and `tgfs diff` notice. A firewall that drops the ports
of a relay and of all sampled nodes, on a host whose other daemons nobody hears, can cost the nodes that it spares until their recheck.
