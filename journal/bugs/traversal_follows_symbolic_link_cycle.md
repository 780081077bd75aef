# Traversal follows symbolic link cycle

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `find` and `du` followed a symbolic link to an ancestor until the path was too long.

**Cause.** The mount shows the link as a directory, and derived its inode number from the path.

**Fix.** An exported directory of one node that is its own ancestor has that ancestor's number. `tar` and `rsync` do not
compare the numbers.

**Test.** `tests/cases/file_reads/traversal_follows_symbolic_link_cycle.sh`.
