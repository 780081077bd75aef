# Bound file shares stale open

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** After a node server's restart, a new open of a bind-mounted file failed while another process had it
open.

**Cause:** It shared the dead group of that descriptor, as an open of `/dev/stdin` did.

**Fix:** An open shares a pinned file only if that still answers and has lost its path. `fstat` uses the latest open.

**Test:** `tests/cases/file_reads/bound_file_shares_stale_open.sh`
