# Spawned rank keeps provisional job after init

**Found by** a whole run of CI.

**Symptom.** `test_each_spawned_group_is_a_job[mpich5]` found a group of two ranks as two jobs, after all had finished
`MPI_Init`.

**Cause.** By reading; it was not reproduced. The periodic scan can probe a rank before its group's number is readable.
The next probe then came only after a quarter of the rank's age, and `status` used a snapshot of up to 100 ms ago.

**Fix.** Each scan probes a spawned rank without a number again if it has run, and `status` of such a rank starts a
scan.

**Test.** That test, which failed only once without the fix
