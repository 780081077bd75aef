# Reopen races with replacement

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** An open of `/dev/fd/N` during a replacement can give the new file.

**Cause.** The path is checked first, and opened afterwards.

**Fix.** The path is opened first, and the two pinned files are compared.

**Test.** `tests/cases/file_reads/reopen_races_with_replacement.sh`.
