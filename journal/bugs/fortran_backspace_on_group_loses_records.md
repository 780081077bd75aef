# Fortran backspace on group loses records

**Found by** an independent tester (a model), on fefe657.

**Symptom.** After `backspace` on a group, the next record replaces all earlier ones.

**Cause.** libgfortran searches for the previous newline in what it reads, which is the write's report.

**Fix.** None. A program that reads its report and then rewrites the files from offset 0 sends the same requests, and both
are documented.

**Test.** `tests/cases/file_writes/fortran_backspace_on_group_loses_records.sh`, an expected failure.
