# Down after interrupted down

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Without a roster, `down` contacts no host, exits with 0 and leaves the rank stopped.

**Cause.** `tgfs/launch/session_stop.cpp` assumes that no host joined; `tgfsd/front_end_daemon.cpp` deletes the roster
early.

**Fix.** Only `down` clears the state, as its last step. It saves the remaining work in `shutdown_record`, and keeps the
state while a node is unconfirmed and unreached. Cost: `up` refuses that directory until a further `down`, the end of
the Slurm job or `tgfs remove`.

**Test.** `tests/cases/recovery/down_after_interrupted_down.sh`.
