# `results/last`

**Problem.** Scripts read `results/last` to learn the outcome of a write. It could be another client's report (after an eviction, or on a standby's host), or the
caller's earlier one (after a timeout whose report never arrived), and a number could name two reports.

**Design.** `ResultStore` keeps a state for each process session, and gives an error where it cannot know the latest write.

| question | choice | rejected |
| --- | --- | --- |
| Who is the caller? | A digest of the boot and PID namespace, with the session ID. The client sends it, and the front end computes it for local peers. | The peer's PID, which for a forwarded client is the front end's, and changes its meaning at a takeover. |
| What is evicted? | Older reports first, and latest ones only beyond half of the space. An evicted one leaves a mark, of which there are at most 4,096. | No fallback to other clients' reports at all, which scripts with `setsid` or `sudo` rely on. It ends only when marks have been dropped. |
| A command exits before its unknown report has arrived | The journal marks each process session with a writable file, except on a mount, which outlasts its callers. A successor gives an error until the file is restored. | A mark at the start of each write, which a paused front end never makes. A file on the client's host, which would make the library depend on a writable directory. |
| A standby has taken over | No report of an earlier term is `last`, and there is no fallback any more. `results/NUMBER` stays. | A commit of each report before the reply, for which `resume` would wait while the standby is cut off. |
| Which of two reports is later? | An unknown report has the time of its write's return. | The order of arrival: an idle library sends it only with its next call. |

**Cost.** One journal record for each process session with a writable file.

**Limit.** If a remote program has written to a file before, loses its link during the next write and exits, the front end learns nothing of that write.
