# Resume misses stopped driver

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `resume` was complete, but the driver that `stop` had reached through the same path stayed stopped.

**Cause.** A descendant loaded MPI during the stop, and became the rank.

**Fix.** A stop remembers its rank. A `resume` of that rank by the same node server also resumes such an older process.

**Test.** `tests/cases/leases/resume_misses_stopped_driver.sh`.
