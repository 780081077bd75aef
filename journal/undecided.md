# What `complete` means outside a report

## Problem

The protocol accounted for every member of a read or write, but each layer above it decided again what to do with a node
that had not answered. With one node dead, a lookup gave `ENOENT`, a listing on the mount looked whole, a view returned
the live node's file as the file, `echo stop` succeeded, and `tgfs top` of a job that lacked three ranks said `complete`.
The history checker saw none of it: its clients made only calls that return a report.

## Decision

One value, `Undecided` (missing nodes, missing members, causes), is built where replies are collected, and is a field of
the membership, the report, the listing and the file status. `make_no_match_error` is the only place that turns an empty
result into `ENOENT`. The history checker got probes with known answers for the calls that have no report.

## Options for the hard cases

| case | rejected | chosen |
| --- | --- | --- |
| A view's file that one node has, while another is silent | Failing the lookup. The kernel looks up `syslog` on the way to `syslog/@all`, so the group would be unreachable on the mount just when it is needed. | The mount shows a directory of nodes, and refuses an open without `O_DIRECTORY`. The libraries fail. |
| A rank's file while an unrelated node is silent | The same refusal. One dead node would block `jobs/J/0/ctl` for a whole cluster. | A node marks a match that it reached through a rank or its own name as exclusive. This misses a second claimant on the silent node; `@0` is partial then. |
| A rank that two nodes claim | Two members, `NODE/RANK`, in a complete result. A write reached both processes. | Neither is a member. The PIDs are not in the open's answer, which would grow by bytes for every rank; `tgfs stacks` fetches them. |
| A write with a missing node | Refusing it before it is sent. `resume` would then be impossible while any node is down. | It reaches the members and fails with `EIO`. `quorum=100%` gives the refusal. |
| `--stop` | Trusting the stop's report. The stop and the samples are different groups, and a lease can expire. | After the samples, the tool asks which ranks are stopped. It costs one more trip. |

## Found on the way

- A view of `jobs/JOB` lost the job's size, because finding the directory may block and the size had no blocking
  accessor. Its results were complete with exited ranks.
- A write in several parts would have stopped after the first part once a missing node made that part fail, and left the
  live nodes with half a file. It now continues while every member applies it. A program that makes several `write`
  calls, such as `cp` on the mount, does stop at the first; `tgfs cp` is atomic.

## Check

On c328a07, the probes found 22 violations in 215 probes of a 40 s `daemons` recording. On the new code, they found none in
1,577 probes of four 60 s recordings (three `daemons`, one `network`), of which 527 were undecided.
