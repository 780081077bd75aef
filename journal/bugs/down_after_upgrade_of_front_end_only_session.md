# Down after upgrade of front end only session

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `down` of a crashed `--front-end-only` session of 0.3.0 left its ranks stopped until the orphan timeout.

**Cause.** It started no front end for another release, and had no login.

**Fix.** Without `--leave-stopped` it starts one. An old node server that meets it resumes its ranks and exits.

**Test.** `tests/cases/recovery/down_after_upgrade_of_front_end_only_session.sh`.
