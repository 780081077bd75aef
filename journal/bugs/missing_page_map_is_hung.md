# Missing page map is hung

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Every later diagnosis was `hung`.

**Cause.** The missing descriptor was cached, and all pages counted as zeros.

**Fix.** The next read opens it again, and without it no proof succeeds.

**Test.** `tests/cases/false_hung/missing_page_map_is_hung.sh`.
