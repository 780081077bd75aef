# Failed oversized upload replaces file

**Found by** an independent tester (a model), on e07e751.

**Symptom.** An oversized write to `upload/` could replace a file whose member was `failed`.

**Cause.** An earlier part of the call ended exactly at `SIZE`.

**Fix.** Such a member is `unknown`.

**Test.** `tests/cases/file_writes/failed_oversized_upload_replaces_file.sh`.
