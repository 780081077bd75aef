# Tar follows symbolic link cycle

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** `tar` and `rsync` follow the link until the path is too long.

**Cause.** The mount shows the link as a directory, and these programs [do not compare inode
numbers](traversal_follows_symbolic_link_cycle.md).

**Fix.** None.

**Test.** `tests/cases/file_reads/tar_follows_symbolic_link_cycle.sh`, an expected failure.
