# Write without front end has no report

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** The error says that the outcome is unknown for every member, but no report names them.

**Cause.** Only the front end knows the members and renders reports.

**Fix.** None.

**Test.** `tests/cases/deadlines/write_without_front_end_has_no_report.sh`, an expected failure.
