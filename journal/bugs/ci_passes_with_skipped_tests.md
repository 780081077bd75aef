# Ci passes with skipped tests

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `.ci/run` passed although the tests of the mount, ssh, Slurm or PyTorch were skipped.

**Cause.** A missing prerequisite skips a test.

**Fix.** `.ci/run` sets `TGFS_FORBID_SKIPS`, which makes such a skip a failure.

**Test.** None; checked with a temporary skipped test.
