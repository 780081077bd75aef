# Routing an open of a few ranks

## Problem

`jobs/JOB/@7/stack` asked all 16,000 nodes, because only they know their ranks: 53-56 ms for one stack.

## Options

| option | notices a rank that moved | notices a second claimant | cost |
| --- | --- | --- | --- |
| Ask every node | yes | yes | A full trip |
| Nodes report changes of their ranks | yes | after the next scan | Every idle node scans its processes all the time; not built |
| Use the last complete open as a hint, and ask every node if it fails | yes | when the hint expires | None when idle |

## First choice: the hint

It took 1.4-2.2 ms. Hints lasted 10 s, ended with any change of the tree or any partial open of the job, and were not used
for writing, while a node had failed, or with at most 64 nodes.

## Choice: ask every node

The hint gave a wrong answer under default settings. A job restarted on a second node while its old rank hung on the first.
A write was refused as ambiguous, and a read of that rank right after it was `complete`. Ending the hint at that refusal
would fix only this sequence: no answer from some nodes can prove that the others lack a rank. So the hint was removed, and
one rank costs a full trip again. A named group pays for that trip once, and `nodes/NODE/jobs/...` asks one node.
