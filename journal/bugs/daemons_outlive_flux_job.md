# Daemons outlive flux job

**Found by** a review of the launchers against their schedulers' sources (a model), on d55b0bcb.

**Symptom.** A finished Flux job kept its nodes while the session ran.

**Cause.** The IMP waits for the job's empty cgroup (flux-security, `src/imp/exec/exec.c`).

**Fix.** A process on each host ends the session there when the job's shell exits. Tested only with a mock.

**Test.** `tests/e2e/hosts/test_scheduler_launch.py`.
