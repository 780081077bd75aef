# Background command of rank is hung

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A rank that waited for the result of `system("command &")` was `hung` while the command computed.

**Cause.** The command is an orphan, and the evidence covered only descendants.

**Fix.** The evidence also covers the later processes that have the rank's initial variables, that one of its ancestors
has adopted, and that are no ranks. Still unseen: an orphan with a cleared environment, or of a rank that set its
variables itself.

**Test.** `tests/cases/false_hung/background_command_of_rank_is_hung.sh`.
