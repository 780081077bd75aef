# Kubectl namespace is overridden

**Found by** a review of the launchers against their schedulers' sources (a model), on d55b0bcb.

**Symptom.** In a pod, a context without a namespace selected the pods of `default`.

**Cause.** kubectl then uses the pod's namespace (client-go, `merged_client_builder.go`).

**Fix.** kubectl chooses, and the session keeps the namespace of the listed pods.

**Test.** `tests/e2e/hosts/test_kubernetes_launch.py`.
