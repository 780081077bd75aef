# Fan-out and depth

A small fan-out adds relays and levels. A large one serializes more children in each relay and in the front end.

## Loopback

`bench/run main --nodes N --fan-out F` at commit 9351cb0 on an otherwise idle 32-core AMD EPYC: 32 ranks a node,
40 scattered stacks, every answer checked. Four runs of each row, in alternately ascending and descending order
of fan-out, with 21 samples a run (11 at 16,000 nodes). Ranges are over the runs; the host was busier during the
fourth run, which gives many of the upper ends.

| nodes | fan-out | relay levels | relays | read p50, ms | worst read, ms | stop p50, ms | launch to first answer, s | KB into the front end |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,024 | 8 | 3 | 146 | 5.6-6.7 | 12.2 | 4.1-5.1 | 0.32-0.48 | 26 |
| | 16 | 2 | 68 | 5.3-6.0 | 6.7 | 3.8-4.5 | 0.30-0.35 | 28 |
| | 32 | 1 | 32 | 5.0-5.7 | 10.9 | 4.1-4.7 | 0.33-0.38 | 49 |
| | 64 | 1 | 16 | 5.4-5.8 | 6.6 | 4.4-5.1 | 0.31-0.35 | 37 |
| | 128 | 1 | 8 | 5.7-6.1 | 9.1 | 4.6-5.1 | 0.31-0.37 | 31 |
| 4,096 | 8 | 3 | 584 | 19.0-21.9 | 23.9 | 15.6-18.0 | 0.82-0.93 | 105 |
| | 16 | 2 | 272 | 17.6-18.7 | 20.9 | 14.1-15.1 | 0.83-0.94 | 111 |
| | 32 | 2 | 132 | 16.8-18.0 | 18.7 | 13.5-14.2 | 0.72-0.85 | 102 |
| | 64 | 1 | 64 | 17.6-20.6 | 27.9 | 13.9-16.0 | 0.79-0.94 | 148 |
| | 128 | 1 | 32 | 18.3-21.4 | 24.6 | 15.2-17.7 | 0.75-0.97 | 123 |
| 16,000 | 8 | 4 | 2,286 | 71.6-77.3 | 81.4 | 57.1-62.2 | 3.28-3.63 | 388 |
| | 16 | 3 | 1,067 | 66.4-74.6 | 78.2 | 49.7-57.3 | 2.85-3.20 | 388 |
| | 32 | 2 | 516 | 60.6-65.4 | 75.1 | 50.4-53.9 | 2.54-2.87 | 397 |
| | 64 | 2 | 254 | 61.1-67.2 | 73.4 | 50.2-54.0 | 2.50-2.84 | 388 |
| | 128 | 1 | 125 | 59.8-65.7 | 69.3 | 50.0-54.3 | 2.65-2.98 | 483 |

The curve is flat, as expected when all daemons share 32 cores: latency then follows the total work, not the
critical path. Fan-out 8 has 11% more daemons than fan-out 32 at 16,000 nodes, and its reads take 13-20% longer.

32 had the fastest reads in three of four runs at both 1,024 and 4,096 nodes. At 16,000 nodes 128 was
faster in three of four runs, by at most 6%, but the ranges of 32, 64 and 128 overlap, and 128 brings the front
end within 6% of its 512 KB target.

On loopback, 32 is the best overall.

## Separate machines

40 one-core machines, each with 16 node servers and their relay; round trips of 2 ms or more. Three runs of each
fan-out in turn, 100 reads a run. This loop checked only that the first result was complete.

| fan-out | network levels | read p50, ms | worst read, ms |
| --- | --- | --- | --- |
| 4 | 3 | 16.8-18.1 | 38 |
| 8 | 2 | 14.5-14.8 | 37 |
| 32 | 2 | 13.5-16.1 | 47 |
| 64 | 1 | 9.8-10.0 | 37 |

Here the depth decides: each level costs 3 to 5 ms, and the width little. The default stays 32. It is the best on
loopback, and has the same depth as 64 for 1,000 machines (two network levels) and for 16,000 (three).

## One subtree for each machine

A simulated cluster on 32 machines of 8 cores gives each machine a contiguous share of each level, so many edges below the
top cross the network. [host-subtrees.patch](alternatives/host-subtrees.patch) keeps only the preferred parents on a
daemon's own host, and puts each host's remaining subtrees under one of its relays. Open plus read, p50 in ms, on commit a0b8b8f:

| nodes | preferred parents | one subtree for each machine |
| --- | --- | --- |
| 16,000, three alternating runs | 34.5, 33.0, 33.3 | 29.2, 28.6, 29.4 |
| 160,000, one run of 7 reads | 248 | 237 |

It was not adopted. It overrides `--parent`, and gives a relay up to 47 children at a fan-out of 32. And it gains only where
a host has hundreds of daemons, whereas a real cluster has one node server on each.
