# Coordinator awaits background command

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** A rank that waits in one `select` for another rank and for its working background command is `hung`.

**Cause.** Since 74fe62a a background command counts only if the rank may wait for it, and the evidence has one peer of a
`select`.

**Fix.** The fact `outside_peer` says that the wait has a further descriptor whose other end is not in the job. Background
commands then count. So they do if another thread of a communicating rank has such a wait.

**Test.** `tests/cases/false_hung/coordinator_awaits_background_command.sh`.
