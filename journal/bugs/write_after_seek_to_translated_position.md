# Write after seek to translated position

**Found by** an independent tester (a model), as a lead, and by a review of its cause.

**Symptom.** A group write after `RWF_APPEND` and `SEEK_END` failed with `EIO`. One after a read of a report and `SEEK_END`
overwrote data if the report ended at the members' size. One after a report and an `RWF_APPEND` write with an offset left a hole.

**Cause.** The mount translates one file position to an offset in the members. A seek to that same position kept the
translation, and an `RWF_APPEND` write replaced it even if it did not move the position.

**Fix.** `SEEK_END` of equal members ends the translation of their size. Only an `RWF_APPEND` write at the offset -1 replaces it.

**Test.** `tests/cases/file_writes/write_after_seek_to_translated_position.sh`.
