# Content transfer: fetch on demand against push

A read's states name contents by digest. The bytes must reach the front end somehow.

- **Fetch.** The front end asks one node for each content that is not in its cache. That costs a further round
  trip, which overlaps the collection of other states.
- **Push** ([patch](alternatives/content-push.patch), on commit 9351cb0). Each sender remembers up to 16,384
  digests for each link, and attaches the other contents to its reply. A relay forwards a content once and stores
  none. The fetch remains for a content that was evicted, is too large, or was lost with a relay.

## Measurements

`bench/run transfer`, `changing` and `overflow` on an otherwise idle 32-core AMD EPYC, over loopback. Three runs
of each design, alternately, with 15 samples a run at 16,000 nodes, 7 at 4,096, and one for `overflow`. Every answer
was checked. Ranges are over the runs. Contents have 4 KB. Traffic is the sum over all links; for stacks it includes
the `step` write before each read. A heap is the anonymous resident memory of a role's largest daemon.

| workload | figure | fetch | push |
| --- | --- | --- | --- |
| 16,000 nodes, 40 stacks | first open and read after launch, ms | 196-205 | 356, 369, 905 |
| | later reads, p50, ms | 58-61 | 65-68 |
| | traffic for each read, MB | 16 | 33 |
| | relay heap, MB | 6.4-6.5 | 8.3, 8.5, 34 |
| | front-end heap, MB | 43 | 43-48 |
| 4,096 nodes, 4,000 stacks | first open and read after launch, ms | 141-153 | 303-313 |
| | later reads, p50, ms | 50-60 | 45-56 |
| | traffic for each read, MB | 6.4 | 19-20 |
| | node heap, MB | 4.0 | 4.0-4.2 |
| | relay heap, MB | 21 | 49 |
| | front-end heap, MB | 48-50 | 56-58 |
| 4,096 files, 40 new contents at each read | read p50, ms | 17-18 | 23-24 |
| | traffic for each read, MB | 1.7 | 36 |
| 4,096 files, all new and distinct at each read | read p50, ms | 93-97 | 76-80 |
| | worst read, ms | 120 | 93 |
| | traffic for each read, MB | 53 | 52 |
| 4,096 nodes, 131,072 distinct stacks, 8 times `max_bytes` | read, ms | 285-407 | 350-357 |
| | relay peak RSS, MB | 15-16 | 109-110 |
| | front-end peak RSS, MB | 166-167 | 186-192 |

## Findings

Push saves a round trip, yet loses the first read by a factor of about two: every node sends its own copy of each
content, and the relays discard nearly all of them.

Push is not free in later reads either. A stack that the front end already has is still new to the link of a node
that gets it for the first time. That cost must decline as each link sees every stack; these runs were too short
to reach that state, in which both designs send the same messages.

Push wins by 16-18% when every content is both new and distinct, since nothing is sent twice. Beyond `max_bytes`
it sends contents that the front end then omits, with no window, and a relay needs seven times the memory.

## Choice

Fetch. It is faster on the main job, bounds the memory of relays, and is the smaller design, since push needs it
as a fallback. Not measured: a network with a long round trip, which would favor push for uncached contents.
