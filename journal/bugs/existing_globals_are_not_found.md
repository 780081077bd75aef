# Existing globals are not found

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `ENOENT` for an inherited Fortran component, a variable of an inline namespace and a `static constexpr`
member.

**Cause.** The lookup knew none of these kinds of entry.

**Fix.** A parent component counts as a base, and an inline namespace is optional. A qualified name that is not indexed
is searched among the classes, which costs one more pass over the outer entries of C++ units.

**Test.** `tests/cases/values/existing_globals_are_not_found.sh`.
