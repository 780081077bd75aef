# Two hosts confirm without standby

**Found by** a developer (a model), on d55b0bcb.

**Symptom.** With two hosts and a cut between them, both front ends confirmed named groups.

**Cause.** No change waited for the standby.

**Fix.** The standby has the deciding vote. The primary refuses lasting changes without it until `tgfs remove standby`.

**Test.** `tests/cases/takeover/two_hosts_confirm_without_standby.sh` and `TakeoverTest.NothingConfirmedIsLost`.
