# Canceled removal leaks temporary group

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A temporary group stayed if its `with` block ended while the front end was stopped.

**Cause.** [The cancellation of calls](library_with_paused_front_end.md) keeps the connection, whose end used to
remove the group.

**Fix.** The library repeats the removal after its next answered call.

**Test.** `tests/cases/deadlines/canceled_removal_leaks_temporary_group.sh`.
