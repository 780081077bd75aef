# First read precedes upload

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** After a returned write to `upload/` had moved a rank on, the first read gave its earlier stack.

**Cause.** Since 76cfcf67, no write to `upload/` dropped the open's sample.

**Fix.** Only the parts that end before offset `SIZE` leave the sample, since they have no visible effect. A read beside the other parts still takes one round trip.

**Test.** `tests/cases/late_writes/first_read_precedes_upload.sh`.
