# Launch loses host below dead agent

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** If an agent died during an ssh launch, live hosts below it ended up without daemons.

**Cause.** An orphaned agent killed all processes with its host's tag, also those of its replacement.

**Fix.** It kills only its own descendants.

**Test.** `tests/cases/launch/launch_loses_host_below_dead_agent.sh`.
