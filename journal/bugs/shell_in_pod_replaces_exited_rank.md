# Shell in pod replaces exited rank

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After a rank had died, a shell of `kubectl exec` in another pod took its place in a `complete` result.

**Cause.** A container gives its variables to each process that enters it, so the shell had a rank's claim.

**Fix.** A process without a parent in the container, whose claim an older process has, is a rank only if it
communicates and that process is no launcher.

**Test.** `tests/cases/selection/shell_in_pod_replaces_exited_rank.sh`.
