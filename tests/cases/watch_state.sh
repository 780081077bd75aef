# shellcheck shell=bash disable=SC2154
# Conditions for `wait_until` that show whether `tgfs watch` or `tgfs events` has started. Source it after common.sh.

# Usage: list_named_processes NAME
list_named_processes() { grep -lsx "$1" /proc/[0-9]*/comm | sed 's,/comm$,,'; }

# Usage: has_monitored_ranks COUNT. A node server has a pidfd for each process whose `events` are open.
has_monitored_ranks() {
  local directory count=0
  for directory in $(list_named_processes tgfsd); do
    count=$((count + $(grep -ls '^Pid:.[1-9]' "$directory"/fdinfo/* | wc -l)))
  done
  ((count >= $1)) && "${as_user[@]}" tgfs ls jobs > /dev/null  # The reply to the open precedes that to the listing.
}

# Usage: has_breakpoints ADDRESS_COUNT [THREAD_COUNT]. Each thread of each rank has that many. Their holder enables them
# before it sleeps. Without THREAD_COUNT, it asks the session.
has_breakpoints() {
  local directory count=0 thread_count
  thread_count=${2:-$(tgfs read jobs/@all/@all:filter=concat/status 2> /dev/null | awk '$1 == "thread_count:" {sum += $2} END {print sum + 0}')}
  for directory in $(list_named_processes tgfs-leases); do
    count=$((count + $(find "$directory/fd" -lname '*perf_event*' 2> /dev/null | wc -l)))
    grep -qs '^State:.S' "$directory/status" || return 1
  done
  ((thread_count > 0 && count >= thread_count * $1))
}
