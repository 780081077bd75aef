# Paused node reverts later copy in shared directory

**Found by** the tester of the files (a model), on d55b0bcb.

**Symptom.** A paused node server woke up and put an old version back over a later, confirmed copy in a shared directory.

**Cause.** A request's time limit counted from its arrival in the process.

**Fix.** The node checks [the write's expiry](../write-expiry.md), and the write does not return before that.

**Test.** `tests/cases/late_writes/paused_node_reverts_later_copy_in_shared_directory.sh`.
