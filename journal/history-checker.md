# The history checker

## Problem

The simulator has ground truth, but no sockets, FUSE or scheduler. A check of real daemons sees only what clients see,
and must work at 512,000 ranks without knowing which faults occurred.

## Design

- Every write is a unique mark, so a `history` file shows duplicates and order directly.
- A restart erases histories. Instead of a list of restarts, the checker uses the fact that a group pins its processes.
- Sets are bit masks over the runs of ranks that no result divides, and histories are stored as deltas. A recording of
  60 s at 16,000 nodes (348 operations on one overloaded machine) took 88 KB; recording and checking took 3.4 s of CPU time.
- Real processes only count signals: the kernel delivers different real-time signals by number, not in order of arrival.

## What it found

80 runs of four scenarios had 536,844 operations and 4,542 faults, and no violation of promises 1 to 4 or of liveness.

| Finding | Resolution |
| --- | --- |
| 63 calls were late: by up to 21 ms with `timeout=200ms`, and 38 ms with `1s`; none with `5s`. The load average reached 900 on 32 cores. | The margin before a short deadline grew from a twelfth of the timeout (at most 50 ms at `1s`) to a fifth, at most 100 ms. Members get that much less time. Then 0 of 91,762 calls were late, but under a lower load, so the comparison is weak. |
| Library calls failed with `ETIMEDOUT` at a paused front end. | Documented behavior that the checker lacked. It accepts it only if the pause extends past the deadline. |
| Connections were refused just after a front-end restart. | The fault injector recorded the end of the fault before the front end was ready. |

One bug came from reading the protocol, because the scenarios kill a daemon before they start its successor. A paused
node server that had been replaced applied a buffered `stop` after its successor's `resume`. No protocol message can
overtake that buffer, so the successor now ends its predecessor. It tries SIGTERM first, because after SIGKILL
the processes that the predecessor had stopped would stay stopped.
