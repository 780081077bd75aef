# Tail confuses logs on two mounts

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** `tgfs tail -f` lost lines when a link moved to another shared file system whose log had the same inode
number.

**Cause:** That counted as a remount.

**Fix:** A remount needs one of the two mounts to have left the mount table.

**Test:** `tests/cases/log_following/tail_confuses_logs_on_two_mounts.sh`
