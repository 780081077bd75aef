# shellcheck shell=bash disable=SC1090,SC1091,SC2154
# The body of a case: random commands and faults on the sessions `a` and `b`, chosen by $seed.
#
# Both have the node hosts n1 and n2, the launch host `head`, the standby's host `spare`, and sometimes one port. Their
# directories on `head` have one path, in two mount namespaces, and a login sees that of `a`.
# After each step, a rank is stopped exactly if the model
# has a holder for it, and the daemons and files of the session that has not acted are unchanged.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
RANDOM=$seed
step_count=25
rank_hosts=(n1 n1 n2 n2)
declare -A holders=()  # Has the key RANK:LABEL for each stop.
# A label is the --orphan-timeout that marks the daemons of one session. It is empty without a session.
declare -A labels=([a]='' [b]='') options=() backup_labels=([a]='' [b]='')
last_label=600

# Usage: choose VARIABLE VALUE...
choose() { local values=("${@:2}"); printf -v "$1" %s "${values[RANDOM % ${#values[@]}]}"; }
start_ranks() { local rank; for rank in 0 1 2 3; do [[ ${rank_hosts[rank]} != "$1" ]] || start_remote_rank "$1" $rank 4; done; }
# Usage: run_in_session NAME HOST ARGUMENT_OF_TGFS...
run_in_session() { run_on_host "$2" "./in_session $1 tgfs ${*:3}"; }
mount_default_directory() { on_host head mount --bind "$LOCAL/a" private; }
has_directory() { [[ -e disk.$2/$1/session/launch_plan ]]; }
is_answering() { on_host "$2" "./in_session $1 timeout 8 tgfs topology" &> /dev/null; }
# Usage: list_daemons LABEL [ROLE]. Prints the PIDs of the node servers and the supervisors.
list_daemons() {
  local reapers
  reapers=$(pgrep -d, -x tgfs-reaper) || return 0
  pgrep -P "$reapers" -f "^[^ ]*tgfsd --role=${2:-}.* --orphan-timeout=${1}000ms" || true
}
has_no_daemon() { [[ -z $(list_daemons "$1") ]]; }
list_files() { compgen -G "disk.*/$1/session/key" || true; compgen -G "disk.*/$1/session/launch_plan" || true; }
# Usage: remove_holders PATTERN
remove_holders() { local key; for key in "${!holders[@]}"; do [[ ! $key =~ ^$1$ ]] || unset "holders[$key]"; done; }
# Sets `host` to one that has the directory of the session $1.
choose_host() {
  local hosts=()
  for host in head spare; do ! has_directory "$1" $host || hosts+=("$host"); done
  choose host "${hosts[@]}"
}

run_up() {
  local label=${labels[$1]} node_pids standby_option port has_group=0
  host='head'
  if [[ -z $label ]]; then
    labels[$1]=$((++last_label))
    choose standby_option '' "--standby spare:$LOCAL/$1/session" "--standby spare:$LOCAL/$1/session"
    choose port 0 7000
    options[$1]="--hosts n1,n2 --orphan-timeout ${last_label}s --listen 0.0.0.0:$port $standby_option"
  elif has_directory "$1" head; then
    [[ $1 == b ]] || choose_host "$1"
  fi
  node_pids=$(list_daemons "${labels[$1]}" node)
  if [[ $label ]] && on_host spare "./in_session $1 timeout 8 tgfs ls groups" 2> /dev/null | grep -q kept; then has_group=1; fi
  run_in_session "$1" "$host" up "${options[$1]}"
  ((exit_status != 1)) || expect_output 'already running|already in use'
  if [[ -z $label ]]; then
    if ((exit_status == 1)); then labels[$1]=''; return; fi
    expect_status 0
    run_in_session "$1" head mkdir groups/kept
    return
  fi
  reject_output '^started'
  [[ -z $node_pids ]] || expect_equal 'node servers after up' "$node_pids" "$(list_daemons "$label" node)"
  ((!has_group)) || { run_in_session "$1" spare ls groups; expect_output kept; }
}

run_down() {
  local label=${labels[$1]}
  [[ $label ]] || { run_in_session "$1" head down; expect_status 0; return; }
  choose_host "$1"
  run_in_session "$1" "$host" down
  # It names the nodes that have not confirmed, but has reached each host.
  ((exit_status == 0)) || expect_output 'no confirmation from n'
  [[ $1$host != bspare ]] || run_in_session b head down
  poll_until 10 has_no_daemon "$label" || fail_case "down has left the daemons $(list_daemons "$label")"
  expect_equal 'files after down' '' "$(list_files "$1")"
  remove_holders ".:$label"
  labels[$1]=''
}

# Usage: find_node_server NAME NODE. Sets `host` to one with a front end, and `node_pid` to the PID on NODE.
find_node_server() {
  [[ ${labels[$1]} ]] || return
  choose_host "$1"
  node_pid=$(on_host "$2" "pgrep -o -f '^[^ ]*tgfsd --role=node.* --orphan-timeout=${labels[$1]}000ms'") && is_answering "$1" "$host"
}

run_stop() {
  local rank
  choose rank 0 1 2 3
  find_node_server "$1" "${rank_hosts[rank]}" || return 0
  wait_until on_host "$host" "./in_session $1 tgfs write nodes/${rank_hosts[rank]}/proc/$(< "pid.$rank")/ctl stop"
  holders[$rank:${labels[$1]}]=1
}

# Without the other front end and with a dead witness, the front end has no majority, and refuses.
is_removal_decided() {
  run_in_session "$1" "$host" remove "$2"
  ((exit_status == 0)) && return
  [[ ${options[$1]} == *--standby* ]] && has_output 'nor a majority of the witnesses'
}

run_remove() {
  local node
  choose node n1 n2
  find_node_server "$1" "$node" || return 0
  on_host "$node" kill -KILL "$node_pid"
  wait_until is_removal_decided "$1" "$node"
}

# Keeps a copy of the directory, or ends the session of an earlier copy, which has ended already.
run_backup() {
  if [[ -z ${backup_labels[$1]} ]]; then
    has_directory "$1" head || return 0
    mkdir "disk.head/backup_$1"
    cp -a "disk.head/$1/session" "disk.head/backup_$1"
    backup_labels[$1]=${labels[$1]}
  elif [[ ${backup_labels[$1]} != "${labels[$1]}" ]]; then
    local before
    before=$(describe_session "$1")
    run_in_session "backup_$1" head down
    expect_equal "session $1 after the down of its predecessor's copy" "$before" "$(describe_session "$1")"
    remove_holders ".:${backup_labels[$1]}"
    rm -r "disk.head/backup_$1"
    backup_labels[$1]=''
  fi
}

# On `head`, the session $1 may lose its directory. Without another one, it keeps its daemons and stops.
run_reboot() {
  local rank
  choose host head head spare n1 n2
  echo "rebooting $host"
  power_off_host "$host"
  wait_until test ! -e "/proc/${host_pids[$host]}"
  if [[ $host == head ]] && ((RANDOM % 2)); then
    echo "deleting the directory of $1"
    rm -rf "disk.head/$1/session"
    has_directory "$1" spare || labels[$1]=''
  fi
  boot_host "$host"
  [[ $host != head ]] || mount_default_directory
  for rank in 0 1 2 3; do [[ ${rank_hosts[rank]} != "$host" ]] || remove_holders "$rank:.*"; done
  start_ranks "$host"
}

describe_session() { [[ -z ${labels[$1]} ]] || echo "$(list_daemons "${labels[$1]}") $(list_files "$1")" | xargs; }
has_expected_states() {
  local rank
  expected_states='' actual_states=''
  for rank in 0 1 2 3; do
    if [[ " ${!holders[*]}" == *" $rank:"* ]]; then expected_states+=T; else expected_states+=S; fi
    actual_states+=$(get_remote_state "${rank_hosts[rank]}" $rank)
  done
  [[ $expected_states == "$actual_states" ]]
}

# Usage: run_step ACTION NAME
run_step() {
  local other before
  other=$(tr ab ba <<< "$2")
  before=$(describe_session "$other")
  echo "== $1 $2; sessions: a=${labels[a]} b=${labels[b]}; holders: ${!holders[*]}"
  "run_$1" "$2"
  [[ $1 == reboot ]] || expect_equal "session $other after $1 of $2" "$before" "$(describe_session "$other")"
  poll_until 5 has_expected_states || expect_equal "rank states after $1 of $2" "$expected_states" "$actual_states"
}

start_hosts head spare n1 n2
mkdir private disk.{head,spare}/{a,b}
cat > in_session << 'END'
#!/bin/sh
# Usage: in_session NAME COMMAND...
directory=$PWD/local/$1
shift
[ "$(hostname)" = head ] || TGFS_SESSION=$directory/session exec "$@"
TGFS_SESSION=$PWD/private/session exec unshare --mount sh -c 'mount --bind "$0" private && exec "$@"' "$directory" "$@"
END
chmod +x in_session
mount_default_directory
for node in n1 n2; do start_ranks $node; done
for ((step = 0; step < step_count; step++)); do
  choose name a b
  choose action up up stop stop stop down remove reboot reboot backup
  [[ ${labels[$name]} || $action == backup ]] || action=up
  run_step "$action" "$name"
done
for name in a b; do run_step down $name; done
