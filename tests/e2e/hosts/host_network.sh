#!/bin/bash
# Runs as PID 1 of new mount, network, PID and UTS namespaces, which become the host `login`. Gives each argument a
# host of its own, with a real sshd, on two networks that have no route outside. Nothing outlives standard input.
#
# Usage: host_network.sh BINARY_DIRECTORY USER_ID HOST...
set -eu
binary_directory=$1
user_id=$2
shift 2

overlay_file() {
  cat >"/run/cluster/${1##*/}"
  mount --bind "/run/cluster/${1##*/}" "$1"
}

# Sets up the calling namespaces as host $1 with address number $2 on interface $3.
configure_host() {
  echo "$1" >/proc/sys/kernel/hostname
  ip link set lo up
  ip address add "192.0.2.$2/24" dev "$3"
  ip address add "198.51.100.$2/24" dev "$3"
  ip link set "$3" up
  mount -t tmpfs -o "uid=$user_id,mode=755" tmpfs /run/cluster/home
}

run_host() {
  # /proc still belongs to the login host, so it gives the PID by which that host knows this process.
  read -r pid _ </proc/self/stat
  ip link add eth0 type veth peer name "link$2" netns /proc/1/ns/net
  nsenter --net=/proc/1/ns/net ip link set "link$2" master bridge0 up
  mount -t proc proc /proc
  configure_host "$1" "$2" eth0
  /usr/sbin/sshd -f /run/cluster/sshd_config -E "/run/cluster/logs/sshd-$1"
  until [[ $(ss -Hlt) ]]; do sleep 0.01; done
  echo "$pid" >"/run/cluster/pids/$1"
  sleep infinity &
  wait
}

umask 022
mount -t tmpfs -o mode=755 tmpfs /run
mkdir -p /run/sshd /run/cluster/{bin,home,logs,pids}
mount --bind "$binary_directory" /run/cluster/bin
cd /run/cluster
overlay_file /etc/passwd <<<"$(</etc/passwd)"$'\n'"tgfs-test:*:$user_id:$user_id::/run/cluster/home:/bin/sh"
overlay_file /etc/group <<<"$(</etc/group)"$'\n'"tgfs-test:x:$user_id:"
# As on a stock Debian system, the login host's own name resolves to a loopback address.
overlay_file /etc/hosts <<<$'127.0.0.1 localhost\n127.0.1.1 login'
overlay_file /etc/nsswitch.conf <<<$'passwd: files\ngroup: files\nhosts: files'

ssh-keygen -q -t ed25519 -N '' -f host_key
ssh-keygen -q -t ed25519 -N '' -f user_key
chown "$user_id" user_key
echo "* $(<host_key.pub)" >known_hosts
overlay_file /etc/ssh/ssh_config <<END
IdentityFile /run/cluster/user_key
GlobalKnownHostsFile /run/cluster/known_hosts
KexAlgorithms curve25519-sha256
END
cat >sshd_config <<END
HostKey /run/cluster/host_key
AuthorizedKeysFile /run/cluster/user_key.pub
PidFile none
END

ip link add bridge0 address 02:00:00:00:00:01 type bridge
configure_host login 1 bridge0
export -f configure_host run_host
export user_id
address_number=10
for host in "$@"; do
  address_number=$((address_number + 1))
  echo "192.0.2.$address_number $host" >>/etc/hosts
  unshare --mount --net --pid --uts --fork bash -euc "run_host $host $address_number" &
  until [[ -s pids/$host ]]; do
    kill -0 $!
    sleep 0.01
  done
done
echo ready
read -r _
