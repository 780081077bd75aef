# Stop of all processes stops gateway

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A `stop` of all processes of the front end's pod stopped `tgfs gateway`, so that no `resume` arrived.

**Cause.** The list of tgfs's own processes lacked those that carry calls.

**Fix.** It has gateways, tunnels, forwarders, logins and the anchor.

**Test.** `tests/cases/permissions/stop_of_all_processes_stops_gateway.sh`.
