# Export doubles pids of simulation start

**Found by** an independent tester (a model), on 8995fbe.

**Symptom.** With an export, each simulated node starts with a second thread, unlike in 5760c04.

**Cause.** Not traced.

**Fix.** None was attempted.

**Test.** `tests/cases/launch/export_doubles_pids_of_simulation_start.sh`, an expected failure.
