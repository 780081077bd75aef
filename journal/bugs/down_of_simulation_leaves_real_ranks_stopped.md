# Down of simulation leaves real ranks stopped

**Found by** the tester of the limits (a model), on d55b0bcb.

**Symptom.** With a dead front end, `down` of a simulation left a real node server and its stopped ranks.

**Cause.** It skipped the new front end and all remnants for a simulation.

**Fix.** It skips only the simulated daemons.

**Test.** `tests/cases/session_lifecycle/down_of_simulation_leaves_real_ranks_stopped.sh`.
