# Live hosts among many dead hosts

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With over 256 dead hosts, live hosts are never contacted and are reported as "no answer to ssh".

**Cause.** `tgfs/launch/ssh_launcher.cpp`, 70: dead hosts hold all 256 connections until the deadline.

**Fix.** Connections that are silent for a second no longer count for the limit of 256. At 1,024 connections, or at the
limit of descriptors or processes, one that was silent for a third of the timeout gives way to a host that was not
tried. Cost: up to 1,024 ssh processes. About 3,000 dead hosts for one launcher still use up the timeout.

**Test.** `tests/cases/launch/live_hosts_among_many_dead_hosts.sh`.
