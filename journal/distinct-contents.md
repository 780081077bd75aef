# The front end's memory with many distinct contents

## Problem

`max_bytes` bounds the contents of a read, but not the bookkeeping for each. With 512,000 distinct small contents
that exceeded the contents themselves, and the front end passed its target of 256 MB.

## Changes

1. Only a content of several parts has a download record. Contents after the first 65,536 bypass the cache and share
   the buffer of their reply. Rendering frees each content once it is in the output.
2. Member sets are folded 32,768 classes at a time. A text builder takes about 200 bytes, or 100 MB for all at once.

The first was expected to suffice. It gave the speed, but the second gave most of the memory.

`bench/run overflow --nodes 512 --ranks-per-node 1000`. The first and last columns alternated; for the last row they
ran side by side.

| | before | change 1 | both |
| --- | --- | --- | --- |
| read of `status`, ms | 2,014, 1,746, 1,893 | 767 | 683, 726, 633 |
| read of `registers`, ms | 3,621, 3,009, 2,743 | 832 | 884, 835, 1,000 |
| peak in MB while another open file holds a result of 69 MB | 363, 360, 360 | 337 | 287, 287, 287 |
| peak in MB | 293, 291, 292 | not run | 219, 217, 204 |

## What remains

The bound is for one read. Each open file keeps its last result, so several large results together exceed 256 MB.
