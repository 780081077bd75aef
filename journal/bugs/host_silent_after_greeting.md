# Host silent after greeting

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The healthy subtree of a host that goes silent after its greeting is never contacted.

**Cause.** `tgfs/launch/ssh_launcher.cpp` disables the hedge at the greeting.

**Fix.** An agent prints heartbeats while it launches, and loses its subtree after 2 s without output (3 s right after
its request). A launcher waits for each agent that has a request, because an interrupted duplicate would end the host's
daemons.

**Test.** `tests/cases/launch/host_silent_after_greeting.sh`.
