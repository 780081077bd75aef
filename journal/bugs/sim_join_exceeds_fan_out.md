# Sim join exceeds fan out

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs sim join` gives one relay 16 children with `--fan-out 4`.

**Cause.** `tgfsd/simulation_plan.cpp` plans one local relay for any number of nodes.

**Fix.** A machine starts one relay for each `--fan-out` nodes, and its share of the upper levels.

**Test.** `tests/cases/launch/sim_join_exceeds_fan_out.sh`.
