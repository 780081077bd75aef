# shellcheck shell=bash
# Hosts that a case reaches through a real sshd. Replaces start_hosts of common.sh. Needs root.

# Usage: start_hosts NAME... Each host has its own PID, mount, UTS and network namespaces, sshd and $LOCAL directory.
start_hosts() {
  export LOCAL=$PWD/local TGFS_SESSION=$PWD/local/session TGFS_SSH_COMMAND="ssh -F $PWD/ssh_config"
  mkdir "$LOCAL"
  mount -t tmpfs tmpfs /var/tmp && mount -t tmpfs tmpfs /run && mkdir /run/sshd
  ssh-keygen -q -t ed25519 -N '' -f id
  printf '%s\n' "IdentityFile $PWD/id" 'StrictHostKeyChecking no' 'UserKnownHostsFile /dev/null' 'LogLevel ERROR' 'KexAlgorithms curve25519-sha256' > ssh_config
  printf '%s\n' "HostKey $PWD/id" "AuthorizedKeysFile $PWD/id.pub" 'StrictModes no' 'PidFile none' \
    "SetEnv PATH=$PATH TGFS_SESSION=$TGFS_SESSION \"TGFS_SSH_COMMAND=$TGFS_SSH_COMMAND\"" > sshd_config
  ip link add br0 type bridge && ip address add 10.9.0.1/24 dev br0 && ip link set br0 up
  printf '127.0.0.1 localhost\n10.9.0.1 login\n' > /etc/hosts
  declare -gA host_addresses=() host_pids=()
  local host
  for host; do
    host_addresses[$host]=10.9.0.$((${#host_addresses[@]} + 2))
    echo "${host_addresses[$host]} $host" >> /etc/hosts
    boot_host "$host"
  done
}
# With is_disk_volatile=1, $LOCAL is empty after each boot.
boot_host() {
  local mount_disk="mkdir -p disk.$1; mount --bind disk.$1"
  ((!${is_disk_volatile:-0})) || mount_disk='mount -t tmpfs -o mode=755 tmpfs'
  rm -f "booted.$1"
  unshare --pid --fork --kill-child --mount-proc --uts --net bash -c "hostname $1; $mount_disk $LOCAL
    ip link set lo up; touch booted.$1; until ip link set eth0 up 2> /dev/null; do sleep 0.02; done
    ip address add ${host_addresses[$1]}/24 dev eth0; /usr/sbin/sshd -f $PWD/sshd_config; while sleep 600; do :; done" &
  host_pids[$1]=$!
  disown
  wait_until test -e "booted.$1"
  ip link add "v$1" type veth peer name eth0 address "02:00:00:00:00:0${host_addresses[$1]##*.}" netns "${host_pids[$1]}"
  ip link set "v$1" master br0 up
  wait_until on_host "$1" true 2> /dev/null
}
power_off_host() { ip link delete "v$1"; kill -KILL "${host_pids[$1]}"; }
on_host() { $TGFS_SSH_COMMAND -n "$1" "cd $PWD; ${*:2}"; }
# Usage: start_remote_rank HOST RANK JOB_SIZE
start_remote_rank() { on_host "$1" "PMI_JOBID=job PMI_RANK=$2 PMI_SIZE=$3 setsid sleep 600 &> /dev/null & echo \$! > pid.$2"; }
get_remote_state() { on_host "$1" "cut -d' ' -f3 /proc/$(< "pid.$2")/stat"; }
run_on_host() { run_command $TGFS_SSH_COMMAND -n "$1" "cd $PWD; ${*:2}"; }
