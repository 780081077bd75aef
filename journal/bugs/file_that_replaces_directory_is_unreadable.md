# File that replaces directory is unreadable

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** For a second after a file replaced a directory, its open on the mount failed with `ENOTDIR`.

**Cause.** The kernel caches the entry of a directory.

**Fix.** The open of the directory answers `ESTALE`, so the kernel looks the path up again. An open for writing still
gives `EISDIR` in that second, because the kernel sends no request for it.

**Test.** `tests/cases/file_reads/file_that_replaces_directory_is_unreadable.sh`.
