# What differed on many machines

The figures of the 1,000-machine run are in [performance.md](../docs/performance.md#many-machines).

## Rehearsal: 40 machines, 640 node servers

The floor was 7.6 ms at p50 and 11.9 ms at p99. A read took 14.3 and 45 ms, and an open plus a read 28 and 48 ms.
Four clients then made 3,480 calls in 75 s, during two relay kills, a relay pause, 20 ms of delay with 2% loss on four
machines, a lost machine, and a partition of four machines. The history had no violation, and no partial result before
the machine was lost.

## Differences from one machine

- **The critical path decides, not the total work.** A read took half as long as on 32 shared cores. It took 10-12 ms
  more than a `stop`, for merging, moving and rendering the labels; that is now a third of its time.
- **The tail is further from the floor.** No run had a hedge or retry at the front end. The tail was not profiled.
  Each upper relay shares one core with 16 node servers, their relay and the tunnel of its machine's network.
- **A lost machine is silent.** On loopback a dead daemon refuses connections at once. Here each loss cost the calls in
  progress the 3 s of the failure detector, and its daemons stay `suspect`, never `down`.
- **A partition is found level by level.** Calls took up to their deadline for about 15 s, much of which the
  partition itself took to reach all machines. The front end made 219 hedges and 8,497 retries in the whole run.
- **Bypassing needs first contact.** This network can delay the first packet between two machines by seconds, which
  was expected to hurt dialing on demand. The slowest call during the relay faults took 371 ms.
- **Joins were not the limit** that they were expected to be: 17,032 daemons joined one front end within 6 s.

A third benchmark run hit the time limit of its command, because checking each answer takes far longer than reading it,
and gave no figures.
