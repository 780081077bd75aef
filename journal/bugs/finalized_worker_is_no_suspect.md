# Finalized worker is no suspect

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A worker in `MPI_Finalize` was no suspect if its manager received from any source.

**Cause.** One receive from any source made the peers of all receivers unknown.

**Fix.** If the other receivers wait for the manager, the minority in the collective is the suspect.

**Test.** `tests/cases/verdict_evidence/finalized_worker_is_no_suspect.sh`.
