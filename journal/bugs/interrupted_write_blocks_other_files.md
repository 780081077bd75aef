# Interrupted write blocks other files

**Found by** a tester of the fixes (a model), after d363fa96.

**Symptom.** With a paused node, one interrupted write failed the writes of unrelated files for up to 10 s.

**Cause.** Every later write of files waited for the expiry of a write whose caller had left.

**Fix.** Only writes whose paths may name the same file wait.

**Test.** `tests/cases/late_writes/interrupted_write_blocks_other_files.sh`.
