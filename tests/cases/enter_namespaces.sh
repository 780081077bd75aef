#!/bin/bash
# Usage: enter_namespaces.sh PRIVATE_DIRECTORY BUILD_DIRECTORY SOURCE_DIRECTORY COMMAND...
# Runs as PID 1 of a case's namespaces, and reaps orphans. Its exit ends every process of the case.
# The bind mounts keep the product reachable from a path below /tmp or below a private home directory.
set -e
private_directory=$1
bind_directory() {
  mkdir -p "$private_directory/.suite/$2"
  mount --bind --read-only "$1" "$private_directory/.suite/$2"
}
bind_directory "$2" prefix
bind_directory "$3/python/tgfs" python/tgfs
bind_directory "$3/include/tgfs" include/tgfs
shift 3
mount --rbind "$private_directory" /tmp
mount -t tmpfs tmpfs /dev/shm
if [[ -v CASE_CONDA_PREFIX ]]; then mount --mkdir --bind "$CASE_CONDA_PREFIX" /tmp/.suite/conda; fi
mount -t tmpfs tmpfs /var/tmp
if [[ -v CASE_CONDA_PREFIX ]]; then mount --mkdir --bind /tmp/.suite/conda "$CASE_CONDA_PREFIX"; fi
ip link set lo up
hostname login
echo '127.0.0.1 localhost login n1 n2 n3' > /tmp/.suite/hosts
mount --bind /tmp/.suite/hosts /etc/hosts
# A login through sshd would run it. Its programs, such as pyenv, take locks that a killed host leaves to all later cases.
if [[ -e ~root/.bashrc ]]; then mount --bind /dev/null ~root/.bashrc; fi
echo 10000 > /proc/sys/kernel/ns_last_pid # A PID in an output then differs from every rank and count.
cd /tmp/case
"$@" || exit
