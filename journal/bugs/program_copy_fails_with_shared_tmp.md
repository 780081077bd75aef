# Program copy fails with shared tmp

**Found by** a tester of the operator's tools (a model).

**Symptom.** The copy of the programs failed on pods that share `/tmp`.

**Cause.** Temporary names had only the shell's PID, which is equal across pods.

**Fix.** They have a UUID.

**Test.** `tests/cases/session_lifecycle/program_copy_fails_with_shared_tmp.sh`.
