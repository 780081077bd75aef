# Truncate of descriptor path empties other file

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a rotation, `truncate("/dev/fd/N")` with a read-only descriptor emptied the new file.

**Cause.** The mount opened the path for writing without a comparison with the pinned file.

**Fix.** It compares them, as for an open.

**Test.** `tests/cases/file_writes/truncate_of_descriptor_path_empties_other_file.sh`.
