# Idle pod hides rank of other pod

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After torchrun had died in a pod that runs `torchrun; sleep`, `sleep` claimed a healthy rank of another
pod.

**Cause.** The container's own claim was superseded only while an inner rank lived.

**Fix.** A task that is older than a remembered rank of another job size is no rank. A node server that starts after the
death has no such memory.

**Test.** `tests/cases/selection/idle_pod_hides_rank_of_other_pod.sh`.
