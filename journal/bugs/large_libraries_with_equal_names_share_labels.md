# Large libraries with equal names share labels

**Found by** a developer (a model).

**Symptom.** Functions of two unrelated large libraries share a label if the files and their sources have equal names.

**Cause.** Only the exports of small libraries are compared.

**Fix.** None was tried. A large library's exports would travel with each of its labels.

**Test.** `tests/cases/values/large_libraries_with_equal_names_share_labels.sh`, an expected failure.
