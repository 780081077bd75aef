# Fortran append to group is lost

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A Fortran program that opens a group of unequal files with `position="append"` exits with status 0, but
writes nothing.

**Cause.** libgfortran seeks to the size from `fstat`, and ignores the error of its write at `CLOSE`.

**Fix.** None. A program that writes record N to a group, one of whose members missed record N - 1, sends the same
requests. An append would put its record at the wrong offset and report success, so the write is refused. `strace` shows the same calls for
`position="append"` and `access="direct"`. After the refusal the program makes no further call on the file, not even `close`, so no
other error can reach it. It loses the line in the same way after `ENOSPC` on a local file system.

**Test.** `tests/cases/file_writes/fortran_append_to_group_is_lost.sh`, an expected failure.
