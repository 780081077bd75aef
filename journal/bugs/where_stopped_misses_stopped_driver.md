# Where stopped misses stopped driver

**Found by** an independent tester (a model), on 9d71a07.

**Symptom.** `resume` with `where=state=stopped` matches nothing, and a stopped driver stays stopped.

**Cause.** The rank has [moved to a running descendant](resume_misses_stopped_driver.md).

**Fix.** None was tried. A `resume` without `where` works.

**Test.** `tests/cases/leases/where_stopped_misses_stopped_driver.sh`, an expected failure.
