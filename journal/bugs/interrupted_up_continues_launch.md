# Interrupted up continues launch

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After an interrupted `up` has exited, an agent logs in to further hosts and starts daemons.

**Cause.** `tgfs/launch/agent.cpp` discards EINTR after `check_interruption` has cleared the signal.

**Fix.** Each wait of the agent returns EINTR to its caller.

**Test.** `tests/cases/launch/interrupted_up_continues_launch.sh`.
