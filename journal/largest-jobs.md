# The largest jobs, on many machines

## Questions

One machine has at most 32,768 PIDs and 128 GiB, so it can't answer these:

1. How far from its floor is a read of all threads of the training job on 32,768 hosts, and how large does the front end grow?
2. Does the diagnosis name the one lagging host among those within 10 s, launch included?
3. At 160,000 nodes, how far from the floor are a read and the first read, and where does the time go?
4. There, how long does the read take during which a machine is lost, and do later reads recover?

Machines with four cores were [too noisy](packet-loss.md) for the last two. So these runs use 32 machines with eight cores, and one for the front end and the client.

The machines were virtual, with a tunnel for a network. Their hosts took up to twice as much CPU time from some of them as those used, and the floor itself took 140 ms
at 160,000 nodes, against 57 on an earlier cluster. So only ratios within one cluster mean anything. The first cluster also found [lost joins](join-handshakes.md#lost-joins).

## The first read at 160,000 nodes

The target is 1.5 times a later read. **It is missed:** on 06ac1127 the first read took 2,243 and 2,390 ms in two launches, and later ones 268-434. 0.4.0 took 2,042 and 312.

**Profile.** The front end used 280 ms of CPU time for the first read, and 88 for a later one. One machine took 59,000 page faults during the first read, 11.5 a daemon, and 700
during a later one. Its hottest new function was `post_alloc_hook`, which clears memory that the virtual machine touches for the first time. Of a node server's 11 faults, 8
map code, because `fork` copies no page tables of files. Two grow the stack, and one is in static data.

**Roofline.** A first read must also expand the path, build the member table and fetch the 40 stacks. Without nearly all faults it takes 1.4-1.7 times the CPU time of a later one (below).

| design, 1,000 nodes on two loaded cores, three launches | faults a node | first read, us a node | later reads |
| --- | --- | --- | --- |
| None | 6.9-10.0 | 117-138 | 62-79 |
| **A read of `system/version` at the end of the launch** | 2.5 | 103-117 | 60-74 |
| [Each daemon maps its code and grows its stack at its start](alternatives/prefault-at-start.patch) | 1.6 | 105-126 | 66-82 |

`tgfs up` has the first design, but can't apply it with `--front-end-only`. Done by hand at 160,000 nodes, that read took 1,018 ms and the first read then 682, once. So it
moves the cost into the launch. The second design gains no more, and would make each real node read 12 MB of code from a shared file system.

## Lost machines at 160,000 nodes

One client read continuously while machines were cut off for 12 s, on 06ac1127. Healthy reads took 200-600 ms. Only the nodes of the lost machines were ever absent.

| lost | that read, ms | with `stragglers=skip` | the next reads |
| --- | --- | --- | --- |
| The machine with all five top relays | 3,577 | 3,290 | 229-2,279 |
| Three machines, with 15,000 nodes | 4,844 | 5,731, of which the open succeeded | 219-991, and once 5,215 |

**The targets of H + 1.2 s and H + 250 ms are missed here,** although they hold at 16,000 nodes. The times include the unknown delay with which the cut reached all machines.
Each node needs its own evidence, and each relay has at most 128 links for that, so we infer that the time grows with the number of lost nodes. Results were complete
again 1.3 to 3.1 s after the end of a cut, and every node was back below its own relay.

## The final figures

The first cluster ran code that has changed since, with too few launches. A second one answers the same questions for 28f953b0, in turn with 0.4.0 and the floor, and
one more: do the targets for packet loss and lost hosts hold at 16,000 nodes when the network is real?

This cluster was slower than the first: its floor at 160,000 nodes took 191-205 ms. Every answer of the next table was checked. Cells are p50 / worst of each launch, in ms.

| open plus read | 28f953b0 | 0.4.0 | floor |
| --- | --- | --- | --- |
| 16,000 nodes, 15 reads | 78 / 139, 100 / 149, 77 / 94 | 99 / 255, 91 / 152, 90 / 122 | 41 / 98 |
| The training job, 32,768 hosts, 100 reads | 164 / 333, 189 / 383, 106 / 284 | Can't run | 68 / 138, 56 / 101, 61 / 106 |
| 160,000 nodes, 15 reads | 1,240 / 1,571, 1,263 / 1,888, a failed launch | 868 / 1,276, a partial `step`, 940 / 1,170 | 205 / 368, 191 / 388 |
| Its first read | 3,933, 2,666 | 2,246, 1,535 | |

**The training job misses twice its floor,** with 2.4, 3.4 and 1.7 times; the first cluster gave 2.3 and 2.5 on bfa5512c. The front end used 16-20 ms of CPU time a read, and peaked at 66-75 MiB,
far below its limit of 512. The rest is [the daemons' cost](hot-path.md#the-training-job), with 128 of them on each core.

**160,000 nodes miss 1.5 floors, with 6, and are 1.4 times as slow as 0.4.0 here.** The front end bypassed 4 and 19 relays and discarded 419 and 640 replies, against at most 1 and 21.
So we infer that a starved machine, whose tunnel runs on its own cores, looks like a silent host, and that the bypasses add to its load. On the first cluster, reads of 06ac1127 took
200-600 ms, and those of 0.4.0 312. The front end's profile there is flat: rendering the ranks takes 18% of its 88 ms, and nothing else exceeds 8%.

**One launch failed.** `tgfs status --wait` ended because the front end had not answered for 22 s. Its log was not saved, so the cause is unknown.

| one lagging rank of 131,072, in s | first cluster, 06ac1127 | second |
| --- | --- | --- |
| Launch | 5.7, 4.1, 3.5 | 5.5, 10.7, 5.1, 3.2 |
| The first `tgfs diagnose`, which named the right host | 3.9, 3.5, 3.3 | 3.7, 4.5, 3.7, 3.5 |

Six of seven meet 10 s. In the other, all joins took 5 s, and then one machine stopped acknowledging packets. Simulated evidence has only each rank's main thread.

| 16,000 nodes, one session | reads | p50 | p99 |
| --- | --- | --- | --- |
| No fault | 236 | 104 | 221 |
| 1% packet loss between machines | 230 | 138 | 372 |
| 5% | 122 | 235 | 853 |

Those are 1.7 and 3.9 times H, within the targets, and every result was complete. The read during the loss of three machines took 1,532 ms, against a target of 1,421. It named exactly their
nodes, and the next 37 took 92 (p50). These reads were checked only for their status and absent nodes.
