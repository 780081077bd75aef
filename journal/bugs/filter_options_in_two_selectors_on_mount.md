# Filter options in two selectors on mount

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** On the mount, `filter=grep` in one selector and `pattern` in a later one gave `EINVAL`.

**Cause.** The lookup of each directory checked the incomplete filter.

**Fix.** A lookup that finds a directory ignores the filter. Its listing, and each open, still check it.

**Test.** `tests/cases/filters/filter_options_in_two_selectors_on_mount.sh`.
