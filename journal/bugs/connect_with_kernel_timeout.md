# Connect with kernel timeout

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A `connect` that Linux ends after two minutes was `hung`.

**Cause.** Only the timeout of the socket counted.

**Fix.** A TCP `connect` has an unknown timeout. Cost: a job that hangs in it is `undetermined`.

**Test.** `tests/cases/false_hung/connect_with_kernel_timeout.sh`.
