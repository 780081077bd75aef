# Host pid pods present processes twice

**Found by** a reading of the code (a model), on d55b0bcb.

**Symptom.** Two pods with `hostPID` on one host both presented its processes.

**Cause.** A host's identity included its address.

**Fix.** It does not if a pod has `hostPID`.

**Test.** `tests/e2e/hosts/test_kubernetes_launch.py`.
