# Reopened output truncates file with reused number

**Found by** a developer (a model), on 6ca3076.

**Symptom.** After a restart of the node server, `> /dev/stderr` on a descriptor of a removed log empties a new one with
the same inode number.

**Cause.** A dead node server pins nothing, so the file system reuses the number.

**Fix.** Without an answer of the pinned file, the birth times must be equal too. Cost: one `statx` for each pin of a
regular file.

**Test.** `tests/cases/file_writes/reopened_output_truncates_file_with_reused_number.sh`.
