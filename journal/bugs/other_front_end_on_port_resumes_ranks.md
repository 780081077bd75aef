# Other front end on port resumes ranks

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a front-end crash, another session on the same port made the node servers resume their ranks and exit.

**Cause.** A rejected key ended a daemon also after its first join.

**Fix.** It does so only before the first join. Later, the orphan timeout applies.

**Test.** `tests/cases/recovery/other_front_end_on_port_resumes_ranks.sh`.
