# Bound open file keeps old content

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** A new open of a bind-mounted file reads the replaced content.

**Cause.** The kernel sends no lookup, so the request equals that for `/dev/fd/N`, which [shares the pinned
file](bound_file_shares_stale_open.md).

**Fix.** None.

**Test.** `tests/cases/file_reads/bound_open_file_keeps_old_content.sh`, an expected failure.
