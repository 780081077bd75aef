# Commit in shared directory repeats content after job append

**Found by** a tester (a model), before a2555a5f.

**Symptom.** `> GROUP` on a network file system left a part of the content twice.

**Cause.** The members committed at once, and one took another's bytes for a job's appends.

**Fix.** They wait for the first one's commit. See [members that are one file](../shared-members.md).

**Test.** `tests/cases/staged_writes/commit_in_shared_directory_repeats_content_after_job_append.sh`.
