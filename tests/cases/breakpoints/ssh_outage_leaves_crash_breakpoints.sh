#!/bin/bash
# `tgfs --connect ssh://HOST watch --crash` loses its network for 25 s, and ends. If `watch` has ended, its breakpoints
# are gone once the connection is back, so a rank that aborts later dies at once. They stay, and hold the rank for a
# minute although nobody watches. With trigger=0 the network stays, and SIGTERM ends `watch`.
trigger=1
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
compile_c program -g <<< 'int main(void) { while (access("should_abort", 0)) usleep(50000); abort(); }'
start_job 1 ./program
start_session
cat > client_ssh << END
#!/bin/bash
while [[ \$1 == -* ]]; do [[ \$1 == -[lop] ]] && shift; shift; done
[[ -e $PWD/offline ]] && { echo 'ssh: connect to host login: Network is unreachable' >&2; exit 255; }
echo \$\$ > $PWD/ssh_pid
exec sh -c "\${*:2}"
END
chmod +x client_ssh
TGFS_SSH_COMMAND=$PWD/client_ssh tgfs --connect ssh://login watch job --crash --after 20s &
watch_pid=$!
wait_until has_breakpoints 1
if ((trigger)); then
  touch offline
  kill -KILL "$(< ssh_pid)"
  sleep 25
  rm offline
  sleep 8
fi
kill -TERM "$watch_pid" 2> /dev/null || true
wait "$watch_pid" || true
touch should_abort
has_exited() { [[ ! -e /proc/${rank_pids[0]} ]] || has_states Z "${rank_pids[0]}"; }
poll_until 10 has_exited || fail_case "expected the aborting rank to exit, got state $(get_states "${rank_pids[0]}") after 10 s"
