# Tail rotation between polls

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After two rotations between polls, a file was skipped silently.

**Cause:** Files are pinned only at a poll.

**Fix:** At a rotation, the node looks for an unknown, newer file with a rotated name, and reports a gap. It does not
print that file, which could be another rank's log.

**Test:** `tests/cases/log_following/tail_rotation_between_polls.sh`
