# Spinning hang is undetermined on aarch64

**Found by** `make test-emulated`: six times on d3881fd, and once on 9d71a07.

**Symptom.** A hang with ranks that spin in `MPI_Recv` or `MPI_Test` is `undetermined`: one "runs without clear progress".

**Cause.** Unknown. In eight further observations of two such jobs, each rank's last `evidence` was as expected.

**Fix.** None.

**Test.** `UNSTABLE_AARCH64_SCENARIOS` in `tests/e2e/diagnosis/test_scenarios.py`. That verdict is an expected failure there.
