# Guest group is refused after replacement

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** After the front end's replacement, a guest's temporary group gave `EACCES`, so its `resume` failed.

**Cause.** The right to the name ended with the stream.

**Fix.** A later stream of the credential may claim the group. No other group gets its name.

**Test.** `tests/cases/credentials/guest_group_is_refused_after_replacement.sh`.
