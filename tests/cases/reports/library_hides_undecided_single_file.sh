#!/bin/bash
# While a node is missing, jobs/JOB/RANK/FILE of a hand-made or PyTorch job returns the content and then EHOSTUNREACH,
# in every client. The mount does that, and `tgfs read` exits with 3. The library's next read returns the end of the
# file, and Python's Session.read_bytes returns plain bytes, so its caller cannot learn that the content is undecided.
# Here the silent node really has a second claimant of the rank. With trigger=0 the node answers.
# user: root
trigger=1
. "$CASE_COMMON"
start_session --simulate 1 --ranks-per-node 1
for host in n1 n2; do
  unshare --pid --fork --mount-proc bash -c "PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 60${host#n} &
    tgfsd --role node --name $host 2> /dev/null & wait" &
done
are_nodes_up() { [[ $(tgfs topology | grep -c ' node .* up') == 3 ]]; }
wait_until are_nodes_up
sleep 1
if ((trigger)); then
  # The topology has the PIDs of the nodes' own namespaces.
  for path in /proc/[0-9]*; do
    [[ $(xargs -0 2> /dev/null < "$path/cmdline" || true) != 'tgfsd --role node --name n2' ]] || kill -STOP "${path#/proc/}"
  done
  wait_until is_daemon_absent n2
fi
run_tgfs read jobs/job/0/cmdline
expect_status '[13]'
run_command python3 -c 'import sys, tgfs
try:
    content = tgfs.Session().read_bytes(sys.argv[1])
    print("complete" if getattr(content, "is_complete", True) else "partial", content)
except OSError as error:
    print("error", error)' jobs/job/0/cmdline
expect_output '^(error|partial)'
