# Shell in pod hides rank of other pod

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** While a shell of `kubectl exec` was open, a healthy rank was ambiguous.

**Cause.** A container gives its variables to each process that enters it, so the shell had a rank's claim.

**Fix.** A process without a parent in the container, whose claim an older process has, is a rank only if it
communicates and that process is no launcher.

**Test.** `tests/cases/selection/shell_in_pod_hides_rank_of_other_pod.sh`.
