# Core read sends remainder to other file

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** A read of `core` sent 983,040 bytes of a blocked `write` to the file that had since replaced its descriptor.

**Cause.** The remainder of a call of any age was made by descriptor number.

**Fix.** [Only a call that is proven to restart](../interrupting-sleepers.md) is interrupted. No transfer is.

**Test.** `tests/cases/job_effects/core_read_sends_remainder_to_other_file.sh`, and `test_no_file_changes_a_sleeping_job`.
