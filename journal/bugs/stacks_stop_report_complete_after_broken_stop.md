# Stacks stop report complete after broken stop

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After another client's `resume` and `stop` during `tgfs stacks --stop`, the report said `complete`, although the exit
status was 3.

**Cause.** The failure of the last `renew` changed only the exit status.

**Fix.** Its ranks are also in `unstopped`. A resume is still missed if another program had stopped the rank first, and stops it
again.

**Test.** `tests/cases/leases/stacks_stop_report_complete_after_broken_stop.sh`.
