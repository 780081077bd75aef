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

## Independent check of e7ee7e7

Each check ran once, and none failed.

| Check | Extent |
| --- | --- |
| Histories: four scenarios, seeds 9101, 9102, 9111, 9112, 9121 and 9122; 35 s, 6 clients, timeouts of 5, 1 and 0.2 s | 24 runs, 54,689 operations, 861 faults |
| Reads, quorum, relay faults, stragglers, churn and overflow through the mount | 64 nodes on both layouts; 16,000 nodes scattered, and reads and quorum also in runs |
| Simulator | 20,000 new seeds |
| Exports on 16 nodes during 28 relay faults | 396 replacements and 396 appends: no torn file on the sampled node, and each line once and in order in every file and in `tgfs tail -f` |
| The further guarantees, by hand | All but faulty plug-ins and the replay of a closed group, which only the test suite checked |

The histories have at most 27 nodes, and the load average fell from 150 to below 10 after the first eight runs, so they
say little about short deadlines on an overloaded host. The checker does not cover exports, `max_bytes` or plug-ins.

The four scenarios were repeated on two fresh seeds each after the fixes to the ssh agent and the tools' options:
9,281 operations and 255 faults, with no violation.
