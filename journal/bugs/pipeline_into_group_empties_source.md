# Pipeline into group empties source

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** `cat F | tee GROUP` empties F and every other member.

**Cause.** As with a local file, the open truncates. The front end looks for unread sources only among the caller's own
descriptors.

**Fix.** None.

**Test.** `tests/cases/file_writes/pipeline_into_group_empties_source.sh`, an expected failure.
