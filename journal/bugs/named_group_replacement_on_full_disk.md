# A large replacement through a named group truncated in place

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** On a full disk, the node had neither the old file nor the new one.

**Cause:** Staging needs a pinned file.

**Fix:** See `named_group_does_not_pin_files.md`.

**Test:** `tests/cases/named_groups/named_group_replacement_on_full_disk.sh`.
