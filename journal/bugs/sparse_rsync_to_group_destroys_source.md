# Sparse rsync to group destroys source

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `rsync --inplace --sparse MEMBER GROUP` destroys its source.

**Cause.** One process of rsync truncates the group while another has the source open. The front end examines only the first.

**Fix.** None was attempted. A refusal for any process's descriptor would also refuse `>` while an unrelated reader has a member open.

**Test.** `tests/cases/file_writes/sparse_rsync_to_group_destroys_source.sh`, an expected failure.
