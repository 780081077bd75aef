# Daemons ignore memory limit of pod

**Found by** a review of the launchers against their schedulers' sources (a model), on d55b0bcb.

**Symptom.** A large read could exceed the pod's memory limit, at which the kernel kills the ranks too. Not reproduced.

**Cause.** The default budgets ignored the limit.

**Fix.** Each is at most a quarter of the container's free memory at the launch. A job that grows later can still reach the limit.

**Test.** `tests/e2e/hosts/test_kubernetes_launch.py`.
