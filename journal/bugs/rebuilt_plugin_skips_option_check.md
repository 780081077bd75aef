# Rebuilt plugin skips option check

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** After a rebuild, a read was `complete` with an option that the new build refuses.

**Cause.** A cached filter kept the verdict of the old build.

**Fix.** A reply of another build than the checked one repeats the check. The first read after a rebuild therefore fails
at the read, and later ones at the open.

**Test.** `tests/cases/filters/rebuilt_plugin_skips_option_check.sh`.
