#!/bin/bash
# A shell writes a selection in several parts. A command substitution between them closes a duplicate of the descriptor
# in a child, and a redirection closes one in the shell. Neither ends the line; the last close does.
# user: root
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

mkdir mnt/groups/second
exec 3> mnt/groups/second/select
printf 'jobs/sim/@1' >&3
env printf ',2' >&3
printf ',3' >&3
exec 3>&-
expect_equal 'members after the last close' 1-3 "$(cat mnt/groups/second/members)"
