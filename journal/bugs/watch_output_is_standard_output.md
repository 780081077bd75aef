# Watch output is standard output

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** With `--output /dev/fd/1`, the saved report could not be loaded.

**Cause.** The text report followed the JSON in the same stream.

**Fix.** The text then goes to standard error.

**Test.** `tests/cases/file_writes/watch_output_is_standard_output.sh`.
