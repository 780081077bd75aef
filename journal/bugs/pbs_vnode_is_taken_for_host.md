# Pbs vnode is taken for host

**Found by** a review of the launchers against their schedulers' sources (a model), on d55b0bcb.

**Symptom.** A PBS job failed where vnodes are not named after their hosts.

**Cause.** `exec_host` has vnodes (`node_manager.c`), and users cannot read `exec_host2`.

**Fix.** `pbsnodes` gives each one's MoM.

**Test.** `tests/e2e/hosts/test_scheduler_launch.py`.
