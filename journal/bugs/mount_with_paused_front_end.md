# Mount with paused front end

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A paused front end blocks calls on the mount without a bound.

**Cause.** The front end serves the mount and enforces its deadlines.

**Fix.** None, and none was built. A second process would have to read `/dev/fuse` during the pause, know each handle's
`timeout` and the requests in progress, and hand back those that outlast the pause. The kernel does not let `SIGKILL`
end a request that has been read, and a write that this process fails would not block its descriptor. Aborting the mount
would lose open groups. Two tests of `test_exports.py` use such a mount as their hung file system.

**Test.** `tests/cases/deadlines/mount_with_paused_front_end.sh`, an expected failure.
