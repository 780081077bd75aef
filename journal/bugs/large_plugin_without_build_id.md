# Large plugin without build id

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** Two builds of a large plug-in without a build ID were mixed in a `complete` result.

**Cause.** Only the first 64 KiB identified a build.

**Fix.** Without a build ID, the whole file does.

**Test.** `tests/cases/filters/large_plugin_without_build_id.sh`.
