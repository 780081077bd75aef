#!/bin/bash
# A shell writes a selection in several parts. A command substitution between them closes a duplicate of the descriptor
# in a child, and that fixes the membership from the unfinished line: here all ranks instead of two. Expected: the line
# may span writes.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 2
mkdir mnt/groups/first
echo 2 > limit.txt
{
  printf 'jobs/sim/@all'
  if ((trigger)); then limit=$(cat ./limit.txt); else read -r limit < limit.txt; fi
  printf ':where=rank<%s\n' "$limit" || true
} > mnt/groups/first/select
expect_equal 'members' 0-1 "$(cat mnt/groups/first/members)"
