# Profile refuses resume

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** During a profile of 400 ranks with `ulimit -n 1024`, `resume` failed with `EMFILE`.

**Cause.** Each ring of samples kept its event's descriptor.

**Fix.** The mapping keeps the event, so the descriptor is closed.

**Test.** `tests/cases/overload/profile_refuses_resume.sh`.
