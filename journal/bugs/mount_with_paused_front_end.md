# Mount with paused front end

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A paused front end blocks calls on the mount without a bound.

**Cause.** The front end serves the mount and enforces its deadlines.

**Attempt.** In [a prototype](../alternatives/mount-watchdog.sh), a second process shares `/dev/fuse`, and fails every request
once the front end has been stopped for 5 s. During a pause of 10 s:

| call | without it | with it |
| --- | --- | --- |
| A read with `timeout=1s` | `complete` after 10 s | `ETIMEDOUT` after 5 s, so still late |
| A read with `timeout=60s` | `complete` after 10 s | `ETIMEDOUT` after 5 s, a new failure |
| A write that was in progress | Success after 11 s | The same |

**Fix.** None. The kernel sends one component at a time, so the first request of both reads is the same lookup of `jobs`, and any
time at which it fails is wrong for one of them. To see the `timeout`, the second process would have to answer lookups such as
`jobs/JOB` without the nodes. To fail a write in progress, it would also need the front end's descriptors and reports, or a
resent buffer would be applied twice. That makes it a second front end, which a paused host or cgroup pauses too. Aborting the mount
would lose open groups.

**Test.** `tests/cases/deadlines/mount_with_paused_front_end.sh`, an expected failure.
