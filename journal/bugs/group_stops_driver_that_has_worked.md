# Group stops driver that has worked

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** Since 10639dd, `stop` stopped only a Python driver, and was `complete`.

**Cause.** 2 s of CPU time counted as the work of a rank.

**Fix.** That applies only to compiled programs. A script that is the rank gets `ESTALE` while it runs a subcommand.

**Test.** `tests/cases/selection/group_stops_driver_that_has_worked.sh`.
