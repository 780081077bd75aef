# Lease outlasts removed record and node server

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** A leased rank stayed stopped if its row's file was removed and the node server was then killed.

**Cause.** `tgfs-leases` had no copy of the row.

**Fix.** It keeps a copy of each row that it would resume, and uses it while the marker proves that the stop has lasted.

**Test.** `tests/cases/job_effects/lease_outlasts_removed_record_and_node_server.sh`.
