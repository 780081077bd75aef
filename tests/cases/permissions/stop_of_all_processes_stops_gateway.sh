#!/bin/bash
# The front end runs in a pod, as with --kubernetes. The operator stops every process of the pod. tgfs's own processes
# must refuse that, so that `resume` works afterwards. With trigger=0 the front end runs on this host.
# user: root
. "$CASE_COMMON"
trigger=1
cat > pod_exec << 'END'
#!/bin/bash
exec nsenter --target "$(< "/tmp/case/$1.pid")" --pid --mount --uts --wd=/tmp/case "${@:2}"
END
chmod +x pod_exec
unshare --pid --fork --mount-proc --uts sh -c 'PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 600; true' &
wait_until grep -q . "/proc/$!/task/$!/children"
tr -d ' ' < "/proc/$!/task/$!/children" > pod.pid
wait_until grep -q . "/proc/$(< pod.pid)/task/$(< pod.pid)/children"
read -r rank_pid _ < "/proc/$(< pod.pid)/task/$(< pod.pid)/children" || true
if ((trigger)); then front_end_host=pod; else front_end_host=localhost; fi
start_session --listen 127.0.0.1 --hosts pod --launcher-command "$PWD/pod_exec {host}" --front-end-host "$front_end_host"
run_tgfs write nodes/pod/proc/@all/ctl stop
wait_until has_states T "$rank_pid"
is_resumed() { run_tgfs write jobs/job/@all/ctl resume; has_states S "$rank_pid"; }
poll_until 20 is_resumed || fail_case "the rank is still stopped after 20 s: $output"
