# The largest target, with its load and all its faults

## Question

The design's largest target has 32,768 hosts with 9.4 million stacks, 16 readers, 1,000 other jobs that are each read every 10 s, and five faults at once. Does every read
have every healthy rank within 1 s at p99, and within 250 ms without faults? One machine has too few PIDs for it, so `bench/run largest` runs on
[the 33 machines](phases-of-a-read.md).

## Before the changes: a2555a5f

The readers take all threads and children in a loop without pauses. The limit of a read of 32 stacks a node took 43 ms (p99 83) on these machines. A machine has 1,024 hosts, so a fault of
a machine hits 3% of them, where the design asks for 1%. A "dead" daemon is paused, and its machine drops the packets of its port. One run each, in ms:

| | reads | p50 | p99 | the other jobs' p50; p99 |
| --- | --- | --- | --- | --- |
| One reader, right after the launch | 77 | 119 | 1,180 | 28; 1,491 |
| 16 readers | 1,729 | 130 | 237 | 11; 73 |
| With one machine cut off, one with 5% packet loss and one with 16 spinning processes; then 32 dead node servers, and a dead top relay | 2,350 | 171 | **4,349** | 10; 87 |

No read of the training job lacked a healthy rank. The 32 node servers cost three reads of 4.3, 4.8 and 3.2 s: the log has 30 of them as late, not silent, after 4 and 8 s. With one
reader and only the lossy machine, the same 32 losses cost one read of 1.2 s. The loss of the relay was not visible in the times. The machine had been cut off before the load began.

A wrong guess in the benchmark: it first expected `complete` from the small jobs. They are `partial` with all their ranks, because an unreachable node could have a second claim.

## Why the dead node servers count as late

This is from reading, and was not confirmed by a run. The benchmark drops only a daemon's *listening* ports. But a node server on its relay's host keeps the connection on which it has joined
(`ChildDaemon::should_keep_join_link`), and that has an ephemeral port at the node's end. So the kernel still acknowledges the relay's requests, and the fault is a hung node server on a live host, which is awaited for 4 s by design.
The run that took 1.2 s fits if those links had been replaced by then, since a relay connects to the listening port. The second wait is probably that of the node servers which were paused after the first one had begun.
To imitate a lost host, the rule must also drop the ports of the daemon's established connections (`ss -a` instead of `ss -l`).
