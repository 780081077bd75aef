# Fetch never returns to paused holder

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A node that paused for 0.4 s timed out if the other holder of its content hung.

**Cause.** A hedge excluded the first holder for the rest of the read.

**Fix.** A holder whose late batch arrives may be asked again.

**Test.** `tests/cases/deadlines/fetch_never_returns_to_paused_holder.sh`.
