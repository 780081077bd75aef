# Timed out replacement overwrites later one

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** After a pause of the front end, a timed-out replacement overwrote the next, confirmed one on up to 32 of 32 nodes.

**Cause.** The later request still listed the write as pending, and overtook its chunks.

**Fix.** The write has [an expiry](../write-expiry.md), and leaves that list before a later one is sent.

**Test.** `tests/cases/late_writes/timed_out_replacement_overwrites_later_one.sh`.
