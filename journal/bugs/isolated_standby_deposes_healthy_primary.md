# Isolated standby deposes healthy primary

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** After a cut of the standby's host for 12 s, the healthy primary stepped down, and lost the groups and files of that
time.

**Cause.** The witnesses that happened to answer counted as a majority, and one on the standby's own host was enough.

**Fix.** A takeover needs a quorum of an agreed set with one vote for each host; see [the takeover
protocol](../takeover-protocol.md).

**Test.** `tests/cases/takeover/isolated_standby_deposes_healthy_primary.sh` and `TakeoverTest.NothingConfirmedIsLost`.
