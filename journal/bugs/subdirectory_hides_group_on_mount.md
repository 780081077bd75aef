# Subdirectory hides group on mount

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `cat DIRECTORY/@all` on the mount gives `EISDIR` if the directory has a subdirectory.

**Cause.** A selector that matches a directory is one, so that `@all/FILE` works.

**Fix.** None. A FUSE lookup does not say whether its name is the path's last.

**Test.** `tests/cases/file_reads/subdirectory_hides_group_on_mount.sh`, an expected failure.
