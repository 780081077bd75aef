# Intercommunicator wait is hung

**Found by** an independent tester (a model), on fefe657.

**Symptom.** Under MPICH 5 with OFI, a job that awaited a connected job on an intercommunicator was `hung`.

**Cause.** Its requests are unreadable, and unknown peers counted as ranks of the job.

**Fix.** If requests are unknown and the rank has an intercommunicator, its peers may be foreign. Not covered: a merged
communicator whose intercommunicator has been freed.

**Test.** `tests/cases/false_hung/intercommunicator_wait_is_hung.sh`.
