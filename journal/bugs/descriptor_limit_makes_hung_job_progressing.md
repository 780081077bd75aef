# Descriptor limit makes hung job progressing

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** Near `ulimit -n`, a job whose threads all slept was `progressing`.

**Cause.** A file of `/proc` that gave `EMFILE` counted as empty, and so the thread as running.

**Fix.** A round in which its thread has lacked a descriptor is discarded, and the member fails with `EMFILE`.

**Test.** `tests/cases/verdict_evidence/descriptor_limit_makes_hung_job_progressing.sh`.
