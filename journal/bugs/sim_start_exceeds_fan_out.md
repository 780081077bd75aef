# Sim start exceeds fan out

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `sim start` of nodes beyond `initial_node_count` put them all below one daemon.

**Cause.** Their relays had never been started.

**Fix.** It also starts the relays above them that are not on the roster.

**Test.** `tests/cases/launch/sim_start_exceeds_fan_out.sh`.
