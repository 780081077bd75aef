# Standby clients time out after cut

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** After a cut of 7.5 s, the standby's clients had no result for 6 s more.

**Cause.** The standby kept the link, and waited for TCP's next retransmission.

**Fix.** It replaces a link whose host has been silent for 2.5 s.

**Test.** `tests/cases/takeover/standby_clients_time_out_after_cut.sh`.
