# Lone root in reduce

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Only the waiting root was the suspect.

**Cause.** The minority was selected without regard to the contribution that it awaits.

**Fix.** `communication` has `awaited_peer` for `MPI_Reduce`, and that rank is a suspect too. If it is
unknown, a lone rank 0 is not named.

**Test.** `tests/cases/suspects/lone_root_in_reduce.sh`.
