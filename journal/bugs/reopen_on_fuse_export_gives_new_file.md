# Reopen on fuse export gives new file

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** An open of `/dev/fd/N` reads the file that has replaced that of the descriptor.

**Cause.** A FUSE file system that works with paths [cannot pin a file](open_file_follows_remote_replacement.md).

**Fix.** None.

**Test.** `tests/cases/file_reads/reopen_on_fuse_export_gives_new_file.sh`, an expected failure.
