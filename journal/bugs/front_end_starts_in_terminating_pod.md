# Front end starts in terminating pod

**Found by** a review of the launchers against their schedulers' sources (a model), on d55b0bcb.

**Symptom.** The front end could start in a pod that was about to end.

**Cause.** A deleted pod stays ready during its grace period.

**Fix.** Such pods are left out, unless all are.

**Test.** `tests/e2e/hosts/test_kubernetes_launch.py`.
