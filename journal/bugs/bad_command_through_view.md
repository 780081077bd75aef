# A bad command through a view reached the members

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It failed with `EIO`, and blocked the descriptor's next `resume`.

**Cause:** The front end recognized `ctl` by the path's layout, which a view hides.

**Fix:** An open returns what its files accept (`WriteAccess`). A group whose only writable files are `ctl` is validated, and
owns its leases, whatever its path.

**Test:** `tests/cases/file_writes/bad_command_through_view.sh`.
