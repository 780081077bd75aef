# One trip for equal calls

## Problem

Each client's open and read reached every node, so 16 clients took ten times as long as one.

## Options

One idle 32-core AMD EPYC VM, 4,096 nodes, 16 processes that open and read the stacks after a barrier. Each cell is the range
of the medians of three alternating runs, in ms.

| design | 1 client | 16 clients |
| --- | --- | --- |
| 0965db2 | 20-21 | 216-219 |
| No sharing | 17-19 | 186-192 |
| Calls that arrive during a trip share the next one | 17-19 | 34-38 |
| A trip also waits for the calls that it expects | 16-18 | 21-23 |
| **The same, with the mount's replies on several cores** | **17-19** | **20-23** |

Joining a running trip would be faster still, but its sample can precede the call. Waiting only for the next trip costs
most clients two trips, because the first caller starts alone. So a trip waits while calls keep arriving, for an eighth of
the last trip's time after each, until it has as many as were pending at once in the last 10 s. A single client never waits.
The first burst still takes two trips.

Parallel replies gain nothing measurable for these results of 1 MB. For larger ones they were measured only together with
the rest: on 33 VMs, four clients took 258 ms at 160,000 nodes where one took 237, and 16 took 46 at 16,000 where one took 39.

Only stack and `status` files are shared. Others, such as `evidence`, keep a state for each open.

## What failed

1. **Sixteen readers took 131 ms where one took 31,** although their opens could share a trip. Our explanation is that the event loop copied a megabyte
   for each reader before it took the next request, so the last ones missed the 10 ms for which an open's sample is valid. The
   mount now takes all ready requests before it sends large replies.
2. **A write between an open's call and its trip** no longer ended the use of the open's sample, which the manual promises.
   The deterministic simulator found this in about 1 seed of 200, once its clients issued equal calls together.
3. **Reads of a named group shared nothing with the first of them,** which held the group's queue while it waited for its trip.
