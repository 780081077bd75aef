# One label for each member, against a member set for each class

## Problem

A `classes` state must say which members have each content. With 512,000 ranks scattered over 40 stacks, that
is nearly all of the state, and at most 512 KB may enter the front end. With contiguous classes, the cost
should follow the number of runs instead.

## Options

- **Labels.** A table of digests, then one label for each member in node order. The labels are bit-packed or
  run-length encoded, whichever is smaller. A relay must translate every label into its merged table.
- **Sets.** Each class has a list of runs as varint gaps. A relay rewrites only the first gap of each list and
  copies the rest. The front end keeps a range set for each class, and folds each by itself.
- **Sets, folded as labels.** The same state, but the front end converts the sets to labels and folds all
  classes in one pass. This separates the cost of the state from that of the rendering.

The last two are the filter `class_sets` of `alternatives/member-sets.patch`, whose test shows that all three
give equal results. It does not validate states, which favours it slightly.

## Measurements

`build/bench/tgfs_filter_stages FILTER [--contiguous] [--classes N]`: one process with warm caches, 512,000
members, a 20 x 25 x 32 tree, Zipf frequencies, a new random draw for each run. 32-core AMD EPYC VM, shared
with other builds (load 8 to 14). Each cell is the range of three alternating runs, each the median of 11 reads.

| input | design | into the front end | lower merge, us | upper merge, us | collect, ms | render, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 40 scattered | labels | 399 KB | 11-13 | 76-78 | 1.5-1.6 | 2.8-3.3 |
| | sets | 613 KB | 34-40 | 114-131 | 9.0-9.4 | 64-68 |
| | sets as labels | 612 KB | 30-35 | 108-120 | 7.1-8.6 | 5.1-6.4 |
| 40 contiguous | labels | 1.5 KB | 2.2-2.3 | 2.1-2.4 | 0.03 | 0.10-0.11 |
| | sets | 1.7 KB | 1.5-1.6 | 1.7-2.0 | 0.03 | 0.10-0.11 |
| | sets as labels | 1.7 KB | 0.9-1.7 | 1.2-2.0 | 0.02-0.03 | 0.53-0.81 |
| 4,000 scattered | labels | 1.88 MB | 24-32 | 229-309 | 3.9-4.9 | 22-29 |
| | sets | 2.22 MB | 56-74 | 653-819 | 14-17 | 69-82 |
| | sets as labels | 2.22 MB | 55-80 | 644-959 | 13-20 | 24-34 |
| drawn from 500,000, 142 bytes each | labels | 4.94 MB | 42-45 | 672-764 | 34-37 | 116-125 |
| | sets | 5.89 MB | 61-103 | 1,293-2,186 | 50-104 | 157-267 |
| | sets as labels | 5.89 MB | 83-98 | 1,663-2,025 | 72-105 | 140-185 |

Mapping one node's 32 members takes 4.6 to 6.3 us in every design on the first input. More than half of that is
the digests.

## What was wrong

Sets were expected to merge faster, since a relay copies them without decoding. They did so only for
contiguous classes, by under a microsecond. At a lower relay, a node's list for one class has about two
members, so the work for each list outweighs the work for each label. At an upper relay, growing 40 strings and
copying them again still costs more than translating 25,600 labels.

## Choice

Labels. Only they meet the 512 KB limit, and the run-length encoding gives them the sets' cost on contiguous
classes.

## Related choices

- **Digest kernels.** XXH3-128 of 4 KB at unaligned addresses takes 315-326 ns with SSE2, 170-177 ns with AVX2
  and 106-113 ns with AVX-512. Debian's static libxxhash lacks the dispatching entry points, so the build
  compiles the kernel once for each.
- **`cut` and `grep`** cache the first matching line by the digest of the content. Mapping a node takes 7.1 us
  with a regular expression and 8.0 us with a literal that never matches, against 4.9 us without `cut`: the
  cost is a second digest, not a search.
- **A relay does not sort.** Node ranges keep the order of its inputs, and the front end places them by its
  member table. Replies that arrive out of order after a fault cost only a few bytes for each extra range.
