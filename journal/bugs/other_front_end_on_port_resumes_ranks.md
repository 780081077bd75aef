# Other front end on port resumes ranks

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a front-end crash, another session on the same port makes the node servers resume their ranks and exit.

**Cause.** A rejected key ends a daemon also after its first join.

**Fix.** None. Waiting for the orphan timeout instead (e07e751) was undone: the orphan kept its hold, so `down` of the new session left the rank stopped (`orphan_with_other_key_blocks_down`). So was b2e6aa2, in which a new node server replaced such an orphan: it did so only if both were started by hand (`launched_orphan_blocks_down`).

**Test.** `tests/cases/recovery/other_front_end_on_port_resumes_ranks.sh`, an expected failure.
