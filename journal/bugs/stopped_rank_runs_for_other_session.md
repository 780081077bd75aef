# Stopped rank runs for other session

**Found by** `test_reads_of_another_session_change_no_state`, which failed once on a loaded host, on 7757c02.

**Symptom.** While another session read a stopped rank, `where=state=stopped` omitted it from a complete result.

**Cause.** Not reproduced: several hundred further rounds under load did not fail. Three possible causes are in the code. One
update of the CPU time, as after the virtual CPU was descheduled, proved a run if wake-ups had caused three more. A tracer could
wake a thread before the kernel had counted its stop as a sleep. The stall timer could detach a stopped thread without a wake-up
mark.

**Fix.** The largest update does not count, an unchanged count of sleeps proves nothing under a tracer, and `force_detach` sets
the mark.

**Test.** That test, which fails only rarely without the fix.
