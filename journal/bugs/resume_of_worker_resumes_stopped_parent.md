# Resume of worker resumes stopped parent

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** The end of a worker's lease also resumed its parent, which had stopped itself to wait for a debugger.

**Cause.** Every parent that rested in its own SIGSTOP counted as a wrapper.

**Fix.** The row of the stop records whether the parent was stopped before it. A process that is not stopped has no wrappers to
resume (`resume_of_running_worker_resumes_parent.sh`).

**Test.** `tests/cases/leases/resume_of_worker_resumes_stopped_parent.sh`.
