# Up after upgrade drops local options

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A plain `up` on a crashed local session of 0.3.0 started one without its exports, or a real one in place of a simulation.

**Cause.** The recovery kills the old node server, and the new start used only the command's options.

**Fix.** That start uses the saved plan.

**Test.** `tests/cases/recovery/up_after_upgrade_drops_local_options.sh`.
