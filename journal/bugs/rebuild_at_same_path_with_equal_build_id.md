# Rebuild at same path with equal build id

**Found by** the developer (a model) who fixed [other paths](equal_build_id_and_file_name.md).

**Symptom.** After a rebuild without `-g` that only renames functions, the same session shows the old names.

**Cause.** Nothing in a process's memory distinguishes the two files.

**Fix.** None. Each node would have to examine the file, which a hung file system blocks.

**Test.** `tests/cases/values/rebuild_at_same_path_with_equal_build_id.sh`, an expected failure.
