# Lease outlasts paused node server

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A lease did not end while its node server or `tgfs stacks --stop` was paused, while the server hung in its exit, or after `down --leave-stopped`.

**Cause.** Only the server's own thread ended leases, and the tool's helper renewed them unconditionally.

**Fix.** `LeaseWatchdog` runs a helper process. The tool's helper does not renew while the tool is stopped.

**Test.** `tests/cases/leases/lease_outlasts_paused_node_server.sh`, `tests/cases/leases/lease_outlasts_killed_node_server.sh`, `tests/cases/leases/paused_stacks_keeps_job_stopped.sh`, `tests/cases/leases/lease_after_leave_stopped.sh`.
