# Admission, batches and paced writes

## Problem

Every call went down the tree at once. With 256 clients that read 100 ranges of ranks with Zipf frequencies, at 2,000 nodes, the
nodes were always behind: on four shared cores, d9bb993b had a p50 of 9.1 s, and all 398 reads missed healthy ranks or failed. Only equal calls
shared a round trip. Beside `tgfs cp` of 2 MiB, a read took 3.7 s.

## Admission

The cost of an operation is the number of nodes that it asks. Operations in flight cost at most twice the session's nodes. The others wait
in a start-time fair queue by login session. Large and small operations, and lookups and `status`, have separate windows. Writes and their
opens have none.

An operation that awaits a stuck member uses no CPU, and must keep no other waiting. We considered a fixed time after which it leaves the
window, and one that follows recent durations. The first is wrong by a factor of ten between shared cores and a real cluster. The second
learns from the stuck operations themselves. Instead, after 50 ms and only if calls wait, a lookup of the root goes to 32 of the operation's
nodes. It follows the operation on the same links, so its replies show that they have processed the request.

- That probe first had a timeout of 2 s. The simulator then found healthy opens refused behind a few operations whose small sample was mostly hung.
- A batched open that had to be repeated alone kept "a third of its timeout", as an open after slow lookups does, and missed its deadline.

## Batches

A bound alone cannot reach 1 s: at 30 ms a read, 100 distinct selectors take 3 s.

| option | why not, or result |
| --- | --- |
| One request carries all selectors | Not built. It saves messages, but each node and relay still handles one state for each selector. |
| The union is opened with its first read, and the sample is divided | Not built. The callers of a batch wake up together, and most would miss the 10 ms for which a sample is valid. |
| **The union is opened, and later the union of the waiting reads is read** | The nodes' work does not depend on the number of selectors. |

No call waits for a batch to form: an admitted call takes along those that wait anyway. So an idle session has no added delay.

A call's membership is derived from the union's only if that is exact. A cause without members, or one that also names other ranks, makes the
call run alone. A batched read gives each call the labels of its members. The batch does not await stragglers or keep failures: each call asks
such a node itself, with its own members. So another client's stuck rank costs about 100 ms, and changes no outcome. Filters that reduce
(`sum`, `top`) cannot be divided; see [below](#filters-that-reduce-and-where).

One 32-core AMD EPYC VM, 2,000 nodes in 20 network namespaces on 7 cores, while two other benchmarks used the other cores; three runs of 12 s, in ms:

| selectors | reads | p50 | p99 | errors or missed ranks |
| --- | --- | --- | --- | --- |
| 100 | 4,001-4,619 | 606-681 | 857, 1,046, 1,194 | 0 |
| 1,000 | 4,022-4,697 | 561-663 | 943, 1,009, 1,067 | 0 |

The front end used 25-30% of a core. A call takes about seven operations' time, because reads of different batches' groups cannot be joined.

Fewer operations in flight make the batches larger. On four busy cores with 100 selectors, a probe after 400 ms instead of 50 took the p99 from
1,167-1,205 to 993-1,067 ms, and half the window as well to 744-865 (two runs each). Both would delay independent reads on a real cluster, so they
apply only to batches: one costs twice its nodes, and is probed after 250 ms. In three alternating runs, that took the p99 from 1,080-1,318 to 823-916.

### Filters that reduce, and `where`

With these, the same 256 clients got `EBUSY`: 100 distinct selectors were 100 round trips.

| option | why not, or result |
| --- | --- |
| Read the union's values as classes, and reduce them in the front end | Not built. It takes each member's value through the tree, costs the front end 64,000 members for each call, and does not work for plug-ins. |
| States tagged with a segment, which relays merge by tag | Not built. Every node would get the table of segments, and every relay a new state format. |
| **One exchange for each segment, a set of nodes that the same calls select whole** | Relays merge only within an exchange, so neither they nor the nodes change. Each node still gets one request. |

A call merges the states of its segments, at most 200 for 100 ranges, and asks the nodes that it selects in part itself. In a cyclic placement that
is every node, so only the opens are shared there.

An open with `where` keeps the rejected names, so that a call's missing ranks are exact. It does not await a stuck rank for more than 0.4 s; the calls
that select that rank then run alone.

2,000 nodes on four cores of a loaded machine, 8 s, one run each, every answer checked:

| `bench/run clients` with | fc02d378 | reads | p50 | p99 |
| --- | --- | --- | --- | --- |
| `--filter sum` | `EBUSY` | 5,316 | 346 | 574 |
| `--filter count` | `EBUSY` | 6,860 | 265 | 361 |
| `--where` | `EBUSY` | 4,072 | 500 | 621 |

### On an idle machine

32 AMD EPYC cores, fc02d378 and cb539641 in turn, three runs of 6-11 s each, every answer checked. The later commit also has changes of the daemons. In ms:

| | fc02d378: p50; p99 | cb539641: p50; p99 |
| --- | --- | --- |
| 256 clients, 2,000 nodes on 7 cores, `classes` | 197-255; 284-359 | 207-223; 298-314 |
| The same with `sum` | 3,067-3,329; 4,164-4,876 | 218-253; 300-359 |
| The same with `where` | `EBUSY` | 282-317; 362-400 |
| `mixed-load` at 16,000 nodes: the 16 readers; their worst read | 81-87; 124-138; 615-707 | 80-86; 91-102; 517-677 |
| Its 1,000 other jobs | 20-24; 303-385 | 16-24; 301-408 |
| One reader, uneven placement: open plus read; the first one | 74-79; 96-99; 111 | 71-74; 86-91; 104-107 |

So the earlier p99 of 0.8-1.2 s with `classes` needed a machine that other work also loaded. The other jobs miss 250 ms. At 3,000 nodes on four cores, all of their tail and the readers'
worst read lay in the first second (240 and 358 ms, and after it at most 86 and 161). Our explanation is that each open asks every node until the first survey of claims has returned. A survey at the
end of the launch should remove that; it was not tried.

76cfcf67 with `classes`, 2,000 nodes on four cores of a loaded Xeon, three runs of 8 s: 5,804-5,939 reads, a p50 of 319-329 ms, a p99 of 453-485, and no error.

## Paced writes

[Pauses](bulk-messages.md#pauses-instead-of-pacing) have replaced this design.

With priority for small messages on each link, a read beside the copy still had a p99 of 2.3 s. The copy is 4 GB through TLS, and takes all cores.

| design | setup | read p50 / p99 in ms | one copy in s |
| --- | --- | --- | --- |
| No copy | 500 nodes, 1 MiB, 4 busy cores, one run | 21 / 27 | |
| Unpaced | | 200 / 1,053 | 3.1 |
| Consecutive parts whose size follows the delay of probes; at most 16, 64, 128 parts | | 69 / 235, 39 / 178, 40 / 218 | 7.2, 9.0, 9.6 |
| Parts at a fixed rate, of two nodes each | | 52 / 179 | 18.7 |
| No copy | 2,000 nodes, 2 MiB, 12 cores, three runs | 29-37 / 34-62 | |
| Unpaced after its first quarter | | 171-378 / 2,274-2,399 | 10-12 |
| **Parts of at least 4 MiB at a quarter of the measured rate** | | 51-64 / 123-354 | 33-48 |
| The same, and a part waits for running reads | | 58-70 / 125-185 | 48-50 |

The probes (`alternatives/write-pacing-by-probes.patch`) were as good here. But they cannot tell delay that pacing removes from delay that it
does not, such as that of other reads or of a relay's slow interface, so they would cut a write into the most parts for nothing. We did not
measure that. The rate has a bounded cost: the first quarter of the nodes is timed once a minute, and a write whose quarter takes under 40 ms is not paced.
Where a quarter takes as long as the whole, as on a slow network, a paced write takes up to 16 times as long, not four.

The target of twice the p99 without a copy is missed. We expected that waiting for running reads would reach it. It gained nothing beyond the
noise, and was removed. Our explanation is that one part keeps its relay busy for longer than a read takes. Smaller parts cost more than they save,
because each crosses every level. The timed quarter gives the worst reads.

## Rendering

An estimate of the rendering time ended the wait for slow members early, by up to a third of the timeout, and a slower rendering was still late. Now
members have their whole time, and a rendering on a worker thread ends with the deadline: the result is then partial, and has no data. That is
worse than before for a result that takes more than about a twelfth of the timeout to render and also has a stuck member. Rendering a copy of the
result while only stragglers remain would avoid that, at twice the memory. It was not built; [a trial rendering](trial-rendering.md) was.
