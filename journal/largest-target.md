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

## A wrong fault

The slow reads were the method's fault. It dropped only a daemon's *listening* ports. But a node server on its relay's host keeps the connection on which it has joined, which has an ephemeral port. So the kernel still acknowledged
the relay's requests, and the fault was a hung node server on a live host, which is awaited for 4 s by design. The last row below drops all ports of the daemon. a2555a5f was not run that way.

## After the changes: 53d944ad

The limit took 55 ms (p99 98) on these machines. Here the machine is cut off during the load, 2 s after the node servers die.

| | reads | p50 | p99 | worst | the other jobs' p50; p99 |
| --- | --- | --- | --- | --- | --- |
| One reader, right after the launch | 84 | 110 | 1,610 | 1,610 | 8; 2,019 |
| 16 readers, right after another launch | 495 | 106 | 1,300 | 1,309 | 13; 983 |
| **16 readers** | 2,033 | 111 | 198 | 293 | 7; 26 |
| All faults, with 32 hung node servers | 3,835 | 127 | 297 | 4,241 | 9; 72 |
| **All faults, with 32 dead ones** | 6,052 | 89 | 519 | 1,204 | 7; 28 |

No read lacked a healthy rank, so both targets are met. But the readers wait for their replies, so a long wait counts only once for each: the faults cost three successive reads of 1.0-1.2 s, which are 0.8% of the
samples and 8% of the time. The lost relay cost reads of 0.5 s.

**What breaks: the first seconds.** In all three launches, reads took 1.2-2.1 s at first, and the front end counted about 100 delayed calls. We infer that the first opens of the small jobs, at 100 a second, ask every node and fill the queue,
because later opens are pruned. That is not fixed.
