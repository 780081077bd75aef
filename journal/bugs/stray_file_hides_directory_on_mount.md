# Stray file hides directory on mount

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** If one node has a file where the others have a directory, the mount can give `ENOTDIR` for a path that
`tgfs read` reads.

**Cause.** The first node that is asked decides the type.

**Fix.** None. A FUSE lookup does not say whether its name is the path's last, so either type fails some path. Asking
every node would only replace this error with `EISDIR` for a stray directory.

**Test.** `tests/cases/file_reads/stray_file_hides_directory_on_mount.sh`, an expected failure.
