# Interrupted copy in shared directory truncates source

**Found by** a tester of the fixes (a model), on e9b6406a.

**Symptom.** In a shared directory, a signal to a copy from one node to a group of the others left 2.6 of the source's 100 MB.

**Cause.** Only the source's node knew of the unfinished reader.

**Fix.** The front end tells the members if the latest read of a file of that name, since their open, has not reached the end.
An interruption after the last read, or a source with another name, is still missed.

**Test.** `tests/cases/staged_writes/interrupted_copy_in_shared_directory_truncates_source.sh`.
