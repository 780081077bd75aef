# Listing ignores where

**Found by** an independent tester (a model), on fefe657.

**Symptom.** A listing below a selector with `where` has the entries of rejected processes.

**Cause.** Only an open evaluates `where`.

**Fix.** None was tried. `where` concerns the process at the end of the whole path, which a listed directory may not yet
name.

**Test.** `tests/cases/selection/listing_ignores_where.sh`, an expected failure.
