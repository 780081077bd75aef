# Watch output replaces appended file

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `tgfs watch --output /dev/fd/3 3>> reports` replaced the file and its earlier content.

**Cause.** Only the descriptors 1 and 2 were written in place. The link of any other was followed.

**Fix.** Every `/dev/fd/N` is written through its descriptor.

**Test.** `tests/cases/file_writes/watch_output_replaces_appended_file.sh`.
