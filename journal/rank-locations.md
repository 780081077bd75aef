# Routing an open of a few ranks

## Problem

`jobs/JOB/@7/stack` asked all 16,000 nodes, because only they know their ranks: 53-56 ms for one stack.

## Options

| option | notices a rank that moved | notices a second claimant | cost |
| --- | --- | --- | --- |
| Ask every node | yes | yes | A full trip |
| Nodes report changes of their ranks | yes | after the next scan | Every idle node scans its processes all the time; not built |
| Use the last complete open as a hint, and ask every node if it fails | yes | when the hint expires | None when idle |

## Choice

The hint, which takes 1.4-2.2 ms. Its one blind spot is bounded four ways. Hints last 10 s, and end with any change of the
tree or any partial open of the job. They are not used for writing, while a node has failed, or with at most 64 nodes, where
a full trip takes 2 ms. A script that reads one rank after another has no complete open to learn from, so its second
open starts one in the background, at most once in 10 s.
