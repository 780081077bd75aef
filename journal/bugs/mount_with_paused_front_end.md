# Mount with paused front end

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A paused front end blocks calls on the mount without a bound.

**Cause.** The front end serves the mount and enforces its deadlines.

**Fix.** None. Not attempted: it needs a second process that serves `/dev/fuse`. Aborting the mount after a pause would
lose open groups.

**Test.** `tests/cases/deadlines/mount_with_paused_front_end.sh`, an expected failure.
