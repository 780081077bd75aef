# Pipelined transfers of large files

All figures are from 3 cores of a heavily loaded 32-core VM, on tmpfs, with every copy compared. "Before" is fc02d378.

## Broadcast

**Problem.** `tgfs cp` had one write of 512 KiB in flight, so the levels of the tree and the disks took turns.

| option | verdict |
| --- | --- |
| Several pending writes on one descriptor | It breaks the one pending operation of a group, on which the order of operations rests. |
| Larger writes | The levels still take turns, and every relay holds more. |
| Four descriptors that share one upload by a key (chosen) | No change of the protocol. The node checks that it has every range when the last part arrives. |

The node also starts each part's writeback at once, so that the final `fsync` does not follow the transfer. That was not measured on a disk.

`bench/run broadcast`: 64 hosts that each send 500 Mbit/s. The bound is the time of the busiest link in the tree as planned, which carries one copy for each child.

| | bound in s | before | now |
| --- | --- | --- | --- |
| 200 MiB, fan-out 8 | 26.8 | 67.1, 55.6 | 29.2, 29.4, 30.9 |
| 20 MiB, fan-out 32 | 10.4 | not run | 11.3, 11.3 |

"Now" includes the removal of write pacing. With only the pipeline, 20 MiB at 200 Mbit/s took 1.27-1.36 times the bound, against 2.08-2.12.
A chain of nodes would put one copy on each link, and so be 8 to 32 times faster than this bound. It needs routes that the tree does not have, and was not built.

Wrong guess: each first copy took 9 s more, which looked like BBR's 10 s filter of the round trip. It was the pacing after the launch's reads.

## Reading one file

A read of 200 MiB caused 144,000 page faults, because each buffer of 8 MiB was above the allocator's threshold for `mmap`, and it used 0.7 cores, because the node, the
link and the client took turns. Buffers now have 3 MiB, and the next one is fetched while the client reads the last. That left 11,000 faults and 1.6 cores; the two
changes were not timed apart. Each fetch starts with a small window, so a link with a long round trip pays for the smaller buffers. That was not measured.

Three alternating rounds of three runs with 200 MiB and one node, in ms:

| | local | before | now |
| --- | --- | --- | --- |
| `dd bs=1M` from the mount to `/dev/null` | 42-73 | 858-1,330 | 498-517 |
| `tgfs cp` | 111-209 | 865-1,003 | 458-869 |

Bypassing the front end's cache and removing one copy of a write gained nothing measurable. The front end is now the limit, at about 1.5 ms of CPU a MiB, mostly in
copies and AES-GCM. A write on the mount (`bench/run large-file`) still takes 6 to 9 times a local one, because each `write` awaits its result.
