# shellcheck shell=bash disable=SC2034
# The hosts `primary` (10.0.0.1) and `standby` (10.0.0.2) each have their own network and monotonic clock, and a script
# ./on_HOST that runs a command there. The case's own namespace (10.0.0.3) stands for the compute hosts.
echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore  # A port without its bridge then reaches nothing.
ip -batch - <<< $'link add br0 address 02:00:00:00:00:03 type bridge\naddress add 10.0.0.3/24 dev br0\nlink set br0 up'
create_host() {
  unshare --net --time --monotonic "${2}000" sleep 200 &
  wait_until grep -qx sleep "/proc/$!/comm"
  printf '#!/bin/sh\nexec nsenter --net=%s/net --time=%s/time_for_children env TGFS_SESSION=%s "$@"\n' \
    "/proc/$!/ns" "/proc/$!/ns" "$PWD/$1" > "on_$1"
  chmod +x "on_$1"
  ip link add "$1" type veth peer name eth0 netns "$!"
  ip link set "$1" master br0 up
  "./on_$1" ip -batch - <<< "address add 10.0.0.$2/24 dev eth0"$'\nlink set eth0 up\nlink set lo up'
}
disconnect_host() { ip link set "$1" nomaster; }
connect_host() { ip link set "$1" master br0; }
# Usage: has_counter HOST NAME VALUE
has_counter() { "./on_$1" timeout 3 tgfs status --format json 2> /dev/null | grep -Eq "\"$2\": *$3\b"; }
front_end=(tgfsd --role front_end --restart --key-file key --detach)
start_primary() { ./on_primary "${front_end[@]}" --listen 10.0.0.1:7000 "$@"; }
start_standby() {
  ./on_standby "${front_end[@]}" --listen 10.0.0.2:7000 --standby-of 10.0.0.1:7000 "$@"
  wait_until has_counter primary standbys 1
}
# Prints the PIDs of the supervisor and of its child on the host with the address $1.
list_front_end_pids() { pgrep -f -- "--role front_end .*--listen $1:"; }
create_host primary 1
create_host standby 2
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
simulation=(tgfsd --role simulation --simulate 4 --ranks-per-node 2 --join 10.0.0.1:7000 --key-file key --detach)
