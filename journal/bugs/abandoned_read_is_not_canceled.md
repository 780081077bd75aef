# Abandoned read is not canceled

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** With 600 briefly sleeping threads on 4 cores, threads were still traced 1.2-1.8 s after Ctrl-C of a read of a global.

**Cause.** [The earlier fix](abandoned_global_read_keeps_pausing_rank.md) only limited the attempts. The front end noticed the close after up to 1 s, and told no provider.

**Fix.** The front end checks every 100 ms, and expires the read on its nodes. A node marks a batch that has ended as abandoned, which ends the pauses.
In six tries, no thread was seen traced later than 5 ms after the client's exit.

**Test.** `tests/cases/job_effects/abandoned_global_read_keeps_pausing_rank.sh`, and `TracerTest.PausesEndWhenTheReadIsAbandoned`.
