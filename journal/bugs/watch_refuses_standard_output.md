# Watch refuses standard output

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `tgfs watch --output /dev/stdout` failed for users other than root. A directory, or a link into a missing
one, was accepted until the hang.

**Cause.** The check at the start tested the path's parent directory.

**Fix.** It tests what the save will write.

**Test.** `tests/cases/missed_hangs/watch_refuses_standard_output.sh`.
