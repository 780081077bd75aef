# Copy ignores umask of caller

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `umask 077; tgfs cp` made a file of mode 644.

**Cause.** Only the node server's umask applied.

**Fix.** The caller's applies too.

**Test.** `tests/cases/name_changes/copy_ignores_umask_of_caller.sh`.
