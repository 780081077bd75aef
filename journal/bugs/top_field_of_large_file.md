# Top field of large file

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `filter=top` with `field` failed with `EFBIG` above 64 MiB.

**Cause.** `top` got the whole content.

**Fix.** A transform keeps only the lines of its fields.

**Test.** `tests/cases/filters/top_field_of_large_file.sh`.
