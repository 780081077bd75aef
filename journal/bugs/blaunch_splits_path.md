# Blaunch splits path

**Found by** a review of the launchers against their schedulers' sources (a model), on d55b0bcb.

**Symptom.** A path with a shell character failed under LSF, by its manual.

**Cause.** `blaunch` passes its arguments to a shell.

**Fix.** Such words are quoted.

**Test.** `tests/e2e/hosts/test_scheduler_launch.py`.
