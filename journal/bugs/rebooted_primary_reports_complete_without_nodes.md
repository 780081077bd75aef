# Rebooted primary reports complete without nodes

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A primary that returned without its directory after a takeover said `complete: 1 of 1` of three nodes.

**Cause.** The successor never contacted the old address, and the daemons joined only the successor.

**Fix.** A primary probes the address of its absent standby four times a second. A supervised front end serves no client while it
awaits lost daemons.

**Test.** `tests/cases/takeover/rebooted_primary_reports_complete_without_nodes.sh` and `TakeoverTest.NothingConfirmedIsLost`.
