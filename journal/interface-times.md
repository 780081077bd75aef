# Each interface, against 0.5.0

## Question

Did the fixes since d55b0bcb slow any interface, and where is the worst gap outside the main job? `bench/run` ran on an idle machine with 32 cores, three times for each commit in turn.
Cells are the range of the three medians, in ms.

| | nodes | d55b0bcb | 3e696d5e |
| --- | --- | --- | --- |
| Open plus read on the mount | 16 | 1.9-2.4 | 2.2-2.6 |
| | 4,096 | 20.1-21.1 | 21.6-21.9 |
| `libtgfs`; Python; `tgfs read` | 4,096 | 20.5-21.1; 21.1-22.0; 27.1-28.8 | 21.3-21.8; 21.5-22.7; 27.5-28.6 |
| `tgfs stacks` | 16; 4,096 | 9.3-11.9; 34.3-36.1 | 10.0-11.4; 35.3-35.8 |
| `stop` | 4,096 | 17.7-18.4 | 18.6-18.9 |
| `tgfs diff` of 4 KB a node | 16; 2,048 | 6.8-7.2; 22.0-24.6 | 8.3-10.1; 23.3-24.5 |
| `tgfs cp` of 4 KiB to each node, on one disk | 2,048 | 1,093-2,399 | 2,190-2,769 |
| The read that ends a profile | 4,096 | 157-187 | 170-175 |
| `find` in a job of 2,048 ranks | 64 | 3,247-3,349 | 2,756-3,471 |
| 200 MiB from one node: a local `dd`; on the mount | 2 | 66-71; 698-713 | 61-63; 618-707 |
| 200 MiB to one node: on the mount; `tgfs cp` | 2 | 742-755; 440-507 | 698-793; 418-475 |

The main job was about 5% slower, and a file tool on a small cluster about 2 ms. The times of `tgfs cp` are too spread to compare.

## The worst gap

A large file takes 10 times a local copy. Of the CPU samples of such a read, the front end's loop has 52%, the node server's 26% and the mount 10%. Copies in user space are 19%, AES-GCM 12% and
clearing buffers 3%; the rest is the kernel's sockets and scheduling. That is the profile that [the last attempt](file-transfers.md#reading-one-file) left, and no part of it would give a factor of two.
It needs a path for bulk bytes that avoids the front end's loop. That was not built, because the main job comes first.
