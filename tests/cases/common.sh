# shellcheck shell=bash
# Functions for the cases. docs/testing.md describes their environment.
# The end of a case ends its PID namespace, and with it every process and mount, so no case cleans up.
set -eEu
trap 'fail_case "setup command exited with status $?: $BASH_COMMAND"' ERR

output=''       # Standard output and standard error of the last run_command.
exit_status=0   # Its exit status.
rank_pids=()    # The PIDs from start_process and start_rank, in order.
as_user=()      # A command prefix. In a root case, start_file_server and start_slurm make it select `nobody`.

export OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_btl=self,vader
export OMPI_MCA_oob_tcp_if_include=lo PMIX_MCA_ptl_tcp_if_include=lo UCX_TLS=self,sm

## Checks

# Usage: fail_case MESSAGE. Names the line of the case, and ends it.
fail_case() {
  printf '\nFAIL: line %s: %s\n' "${BASH_LINENO[-2]}" "$(tr -s ' \n' ' ' <<< "$1" | cut -c1-400)" >&2
  exit "${failure_status:-1}"
}
# Usage: check_known_issue CHECK... Marks the check that a known issue fails. Its failure has the status `reproduced`, 77.
check_known_issue() { local failure_status=77; "$@"; }

# Usage: run_command COMMAND... Sets `output` and `exit_status`.
run_command() {
  local output_path=/tmp/output.$BASHPID
  exit_status=0
  timeout --signal=KILL 45 "${as_user[@]}" "$@" > "$output_path" 2>&1 || exit_status=$?
  output=$(tr -d '\0' < "$output_path")
  printf '$ %s  # exit status %s\n' "$*" "$exit_status"
  head -40 <<< "$output" | cut -c1-300
}
run_tgfs() { run_command tgfs "$@"; }

# Patterns are extended regular expressions, and apply to each line of `output`.
has_output() { grep -Eq -- "$1" <<< "$output"; }
expect_output() { has_output "$1" || fail_case "expected /$1/, got: $output"; }
reject_output() { ! has_output "$1" || fail_case "expected no /$1/, got: $(grep -E -- "$1" <<< "$output")"; }
# Usage: expect_status PATTERN, such as 0 or '[123]'.
expect_status() { [[ $exit_status =~ ^($1)$ ]] || fail_case "expected exit status $1, got $exit_status: $output"; }
# Usage: expect_equal DESCRIPTION EXPECTED ACTUAL
expect_equal() { [[ $2 == "$3" ]] || fail_case "$1: expected '$2', got '$3'"; }
# Usage: expect_at_most DESCRIPTION LIMIT ACTUAL
expect_at_most() { (($3 <= $2)) || fail_case "$1: expected at most $2, got $3"; }

# Usage: poll_until SECONDS COMMAND... Returns 1 if COMMAND has not succeeded by then.
poll_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS <= deadline)) || return 1; sleep 0.05; done
}
# Usage: wait_until COMMAND... Waits for a precondition.
wait_until() { poll_until 30 "$@" || fail_case "setup timeout after 30 s: $*"; }
get_time_ms() { echo $((${EPOCHREALTIME/./} / 1000)); }

## Target processes

# Usage: compile_c OUTPUT [OPTION...] < SOURCE. The source file is OUTPUT.c.
compile_c() { cat > "$1.c"; "${CC:-gcc}" -D_GNU_SOURCE -w -pthread -o "$1" "$1.c" "${@:2}"; }

# Usage: start_process [NAME=VALUE...] COMMAND...
start_process() { "${as_user[@]}" env "$@" & rank_pids+=($!); }
# Usage: start_rank RANK JOB_SIZE COMMAND... The job is $job_name.
job_name=job
start_rank() { start_process PMI_JOBID="$job_name" PMI_RANK="$1" PMI_SIZE="$2" "${@:3}"; }
# Usage: start_job JOB_SIZE COMMAND...
start_job() { local rank; for ((rank = 0; rank < $1; rank++)); do start_rank "$rank" "$@"; done; }
# Usage: start_torch_rank RANK JOB_SIZE [NAME=VALUE...] COMMAND...
start_torch_rank() { start_process MASTER_ADDR=localhost MASTER_PORT=29500 RANK="$1" WORLD_SIZE="$2" "${@:3}"; }

# Prints the scheduler state of each PID, such as `ST`.
get_states() { local pid; for pid; do sed -E 's/.*\) (.).*/\1/' "/proc/$pid/stat"; done | tr -d '\n'; }
# Usage: has_states PATTERN PID...
has_states() { [[ $(get_states "${@:2}") =~ ^($1)$ ]]; }
# Like get_states, for processes that sleep unless they are stopped. After a resume or a read, they are briefly runnable.
get_settled_states() { poll_until 10 has_states '[^RDt]*' "$@" || true; get_states "$@"; }
is_untraced() { grep -qx 'TracerPid:.0' "/proc/$1/status"; }
# Usage: has_files COUNT GLOB
has_files() { (($(compgen -G "$2" | wc -l) >= $1)); }
# Usage: has_lines COUNT FILE
has_lines() { [[ -e $2 ]] && (($(wc -l < "$2") >= $1)); }

# Returns when no process of the case has been runnable or in state D for 5 successive polls.
wait_until_idle() {
  local idle_count=0 deadline=$((SECONDS + 30)) path pid command state
  while ((idle_count++ < 5)); do
    ((SECONDS <= deadline)) || fail_case "setup timeout after 30 s: a process is still runnable"
    sleep 0.05
    for path in /proc/[0-9]*/stat; do
      { read -r pid command state _ < "$path"; } 2> /dev/null || continue
      if [[ $state == [RD] && $pid != "$BASHPID" && $command != '(tgfs'* ]]; then idle_count=0; fi
    done
  done
}

## Sessions

# Usage: start_session [OPTION_OF_UP...]
start_session() { run_tgfs up "$@"; ((exit_status == 0)) || fail_case "setup: tgfs up failed: $output"; }
# Usage: start_mounted_session [OPTION_OF_UP...]. Mounts `mnt`. Needs root.
start_mounted_session() { mkdir -p mnt; start_session --mount mnt "$@"; }
# Usage: start_session_that_cannot_trace [OPTION_OF_UP...]. Mounts `mnt`. As under Yama, the front end may not trace the
# mount's callers. Needs root.
start_session_that_cannot_trace() {
  local as_user=(setpriv --bounding-set=-sys_ptrace --inh-caps=-all)
  start_mounted_session "$@"
}
# A seccomp filter refuses perf_event_open for the daemons.
start_session_without_perf_events() {
  compile_c refuse_perf_events << 'END'
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  struct sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_perf_event_open, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog filter = {4, instructions};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 1;
  return execvp(arguments[1], arguments + 1);
}
END
  local as_user=("${as_user[@]}" ./refuse_perf_events)
  start_session
}
# Usage: read_stacks [OPTION_OF_STACKS...]. `output` has a line `FRAME;FRAME RANK_COUNT` for each class.
read_stacks() { run_tgfs stacks "$job_name" --format folded "$@"; }
expect_class_count() { expect_equal "class count of <$output>" "$1" "$(grep -Ec ' [0-9]+$' <<< "$output")"; }

# Usage: get_daemon_field NAME FIELD. The node server of a local session is named `login`.
get_daemon_field() {
  "${as_user[@]}" tgfs topology --format json | python3 -c 'import json, sys
print(next(daemon[sys.argv[2]] for daemon in json.load(sys.stdin) if daemon["name"] == sys.argv[1]))' "$1" "$2"
}
get_daemon_pid() { get_daemon_field "$1" pid; }
is_daemon_absent() { [[ $(get_daemon_field "$1" state) != up ]]; }
# Each returns when the front end has noticed the fault.
kill_daemon() { kill -KILL "$(get_daemon_pid "$1")"; wait_until is_daemon_absent "$1"; }
pause_daemon() { kill -STOP "$(get_daemon_pid "$1")"; wait_until is_daemon_absent "$1"; }
# Usage: get_memory_mib PID FIELD, where FIELD is VmRSS or VmHWM.
get_memory_mib() { awk -v field="$2:" '$1 == field {print int($2 / 1024)}' "/proc/$1/status"; }

# Prints `RANK=PID` for each rank of each job of the running session, whatever the jobs' names.
list_ranks() {
  "${as_user[@]}" tgfs read jobs/@all/@all:filter=concat/status |
    awk '$1 == "rank:" {rank = $2} $1 == "pid:" {print rank "=" $2}' | sort -uV | xargs
}
# Usage: expect_ranks PID... These processes are the ranks 0, 1, ..., and no other process is a rank.
expect_ranks() {
  local expected=() pid
  for pid; do expected+=("${#expected[@]}=$pid"); done
  expect_equal 'RANK=PID' "${expected[*]}" "$(list_ranks)"
}

# Usage: compile_plugin NAME MAP_STATEMENT MERGE_STATEMENT. Builds the filter plugins/NAME.so.
compile_plugin() {
  mkdir -p plugins
  compile_c "$1" -shared -fPIC << END
#include <tgfs/filter.h>
#include <unistd.h>
static int write_state(tgfs_filter_call* call) { call->write_bytes(call, "1", 1); return 0; }
static int map_member(tgfs_filter_call* call, tgfs_filter_member member, tgfs_filter_bytes content) { $2; return write_state(call); }
static int merge_states(tgfs_filter_call* call, tgfs_filter_bytes left, tgfs_filter_bytes right) { $3; return write_state(call); }
static int render_state(tgfs_filter_call* call, tgfs_filter_bytes state, tgfs_filter_format format) { return write_state(call); }
const tgfs_filter tgfs_filter_plugin = {TGFS_FILTER_ABI_VERSION, 0, map_member, merge_states, render_state};
END
  mv "$1" "plugins/$1.so"
}

## Infrastructure

# Usage: use_mock_ssh [same_host]. Makes tgfs log in through a local script, which appends each host name to
# `contacted_hosts`. Each login has its own PID and UTS namespaces, or with `same_host`, those of the case.
# It prints $MOCK_BANNER first, and runs the command in $MOCK_SHELL. Hosts named offline* never answer.
use_mock_ssh() {
  : > contacted_hosts
  export TGFS_SSH_COMMAND=$PWD/mock_ssh MOCK_MODE=${1:-separate_hosts}
  cat > mock_ssh << 'END'
#!/bin/bash
while [[ $1 == -* ]]; do [[ $1 == -[lop] ]] && shift; shift; done
[[ $1 == offline* ]] && exec sleep 60
echo "$1" >> "${0%/*}/contacted_hosts"
printf %b "${MOCK_BANNER:-}"
[[ $MOCK_MODE == same_host ]] && exec sh -c "${*:2}"
exec unshare --map-current-user --keep-caps --pid --mount --uts bash -c '
  # PID 1, which outlives the login. `read` returns when it has left the process group of the login.
  read -r _ < <(exec setsid bash -c "exec > /dev/null 2>&1; while sleep 600; do :; done" < /dev/null)
  (mount -t proc proc /proc; hostname "$1" 2> /dev/null
   exec setpriv --inh-caps=-all --ambient-caps=-all "${MOCK_SHELL:-sh}" -c "$2")
  exit' login "$1" "${*:2}"
END
  chmod +x mock_ssh
}
list_contacted_hosts() { sort -u contacted_hosts | xargs; }

# Usage: start_hosts NAME... Each host has its own PID and UTS namespaces, which the mock ssh enters.
start_hosts() {
  local host
  for host; do
    unshare --uts --pid --fork --mount-proc bash -c "hostname $host; touch host.$host; while :; do sleep 600; done" &
    wait_until has_files 1 "host.$host"
    pgrep -P $! > "host.$host"
  done
  export TGFS_SSH_COMMAND=$PWD/mock_ssh
  cat > mock_ssh << 'END'
#!/bin/bash
while [[ $1 == -* ]]; do [[ $1 == -[lop] ]] && shift; shift; done
exec nsenter --target "$(cat "/tmp/case/host.$1")" --pid --mount --uts sh -c "${*:2}"
END
  chmod +x mock_ssh
}

# Usage: start_remote_host DELAY_SECONDS BYTES_PER_SECOND. Connects this host, 10.0.0.1, to the host 10.0.0.2 by a
# link with that one-way delay and rate. `on_host` is then the prefix of a command for that host. Needs root.
# shellcheck disable=SC2034
start_remote_host() {
  unshare --net sleep 300 &
  local host_pid=$!
  wait_until grep -qx sleep "/proc/$host_pid/comm"
  on_host=(nsenter "--net=/proc/$host_pid/ns/net")
  python3 - "$1" "$2" << 'END' &
import collections, fcntl, os, select, struct, sys, time
delay_seconds, bytes_per_second = map(float, sys.argv[1:])
descriptors = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
for index, descriptor in enumerate(descriptors):
    fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"tun%d" % index, 0x1001))  # TUNSETIFF
queues, idle_times = [collections.deque(), collections.deque()], [0, 0]
while True:
    timeout = min([max(0, queue[0][0] - time.monotonic()) for queue in queues if queue], default=None)
    for descriptor in select.select(descriptors, [], [], timeout)[0]:
        index, packet, now = 1 - descriptors.index(descriptor), os.read(descriptor, 65536), time.monotonic()
        if idle_times[index] < now + 0.05:  # The link buffers 50 ms of packets.
            idle_times[index] = max(idle_times[index], now) + len(packet) / bytes_per_second
            queues[index].append((idle_times[index] + delay_seconds, packet))
    for descriptor, queue in zip(descriptors, queues):
        while queue and queue[0][0] <= time.monotonic():
            try:
                os.write(descriptor, queue.popleft()[1])
            except OSError:  # The interface is not up yet.
                pass
END
  wait_until grep -q tun1 /proc/net/dev
  ip link set tun1 netns "$host_pid"
  ip -batch - <<< $'address add 10.0.0.1/24 dev tun0\nlink set tun0 up'
  "${on_host[@]}" ip -batch - <<< $'address add 10.0.0.2/24 dev tun1\nlink set tun1 up\nlink set lo up'
}

# Makes tgfs read a ptrace_scope of 1, which the kernel does not enforce. Needs root.
use_mock_yama() {
  cp /proc/sys/kernel/random/boot_id boot_id
  mount -t tmpfs tmpfs /proc/sys/kernel
  mkdir /proc/sys/kernel/{random,yama}
  cp boot_id /proc/sys/kernel/random
  echo 1 > /proc/sys/kernel/yama/ptrace_scope
}

use_unprivileged_user() { as_user=(setpriv --reuid=nobody --regid=nogroup --clear-groups); }

# Serves `storage` at `remote` through bindfs, which stands for NFS or Lustre. Needs root.
# Builds `program`, which waits in wait_in_collective. With an argument, it opens remote/data, and after
# pause_file_server it blocks there in the operation that the argument names: read, exit, spawn or map.
start_file_server() {
  use_unprivileged_user
  mkdir storage remote
  head -c 1M /dev/zero > storage/data
  chmod 666 storage/data
  bindfs -f storage remote &
  file_server_pid=$!
  wait_until mountpoint -q remote
  compile_c program -g -O1 -fno-inline << 'END'
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
void wait_in_collective(void) { for (;;) pause(); }
void read_checkpoint(int descriptor) { char byte; read(descriptor, &byte, 1); }
int main(int argument_count, char** arguments) {
  if (argument_count == 1) wait_in_collective();
  int descriptor = open("remote/data", O_RDWR | O_CLOEXEC);
  char* data = strcmp(arguments[1], "map") ? 0 : mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (data) *data = 1;
  while (access("server_is_paused", F_OK)) usleep(100000);
  if (!strcmp(arguments[1], "read")) read_checkpoint(descriptor);
  if (!strcmp(arguments[1], "exit")) exit(0);
  if (!strcmp(arguments[1], "spawn")) system("true");  // execve closes the descriptor, which waits for the server.
  // Replacing the dirty mapping waits for its writeback while it holds the mmap lock.
  if (data) mmap(data, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  wait_in_collective();
}
END
}
# Returns after the kernel's cached attributes have expired.
pause_file_server() { kill -STOP "$file_server_pid"; sleep 0.1; touch server_is_paused; sleep 1.5; }
resume_file_server() { kill -CONT "$file_server_pid"; }

# Serves `storage` at `remote`. Unlike plain bindfs, it answers each `close`, as sshfs does, and NFS after a write. Needs root.
start_flushing_file_server() {
  mkdir storage remote
  compile_c flush.so -shared -fPIC << 'END'
#include <dlfcn.h>
static int flush_file(void) { return 0; }
int fuse_main_real(int argument_count, char** arguments, void** operations, long size, void* data) {
  operations[18] = flush_file;  // `flush` in libfuse 2.
  return ((int (*)())dlvsym(RTLD_NEXT, "fuse_main_real", "FUSE_2.6"))(argument_count, arguments, operations, size, data);
}
END
  LD_PRELOAD=$PWD/flush.so bindfs -f storage remote &
  file_server_pid=$!
  wait_until mountpoint -q remote
}

# Starts a Slurm cluster of the nodes n1, n2 and n3, each with 4 CPUs and its own PID namespace. Needs root.
start_slurm() {
  use_unprivileged_user
  ip address add 127.0.0.2/8 dev lo  # Slurm resolves names with AI_ADDRCONFIG, which ignores 127.0.0.1.
  mkdir -p /tmp/slurm/state
  export SLURM_CONF=/tmp/slurm/slurm.conf
  cat > "$SLURM_CONF" << 'END'
ClusterName=cases
SlurmctldHost=login(127.0.0.1)
FirstJobId=4701
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,bf_interval=1
MailProg=/bin/true
KillWait=1
StateSaveLocation=/tmp/slurm/state
SlurmctldPidFile=/tmp/slurm/slurmctld.pid
SlurmctldLogFile=/tmp/slurm/slurmctld.log
SlurmdSpoolDir=/tmp/slurm/spool-%n
SlurmdPidFile=/tmp/slurm/%n.pid
SlurmdLogFile=/tmp/slurm/%n.log
NodeName=n[1-3] NodeAddr=127.0.0.1,127.0.0.1,127.0.0.1 Port=[7001-7003] CPUs=4
PartitionName=main Nodes=ALL Default=YES
END
  slurmctld
  local node
  for node in n1 n2 n3; do
    unshare --uts --pid --fork --mount-proc bash -c "hostname $node; slurmd -N $node; sleep 600; true" &
  done
  wait_until is_slurm_ready
}
is_slurm_ready() { [[ $(timeout 2 sinfo --noheader --responding --states=idle --format=%D 2> /dev/null) == 3 ]]; }
# Usage: submit_job OPTION_OF_SBATCH... Prints the job's ID.
submit_job() { "${as_user[@]}" sbatch --parsable "$@"; }
is_job_pending() { [[ $(squeue --noheader --jobs "$1" --format %T) == PENDING ]]; }
# Usage: start_requeued_job JOB_ID. Skips Slurm's delay of 2 minutes. slurmd fails a job with "Job credential revoked"
# unless its new credential is from a later second than the requeue. Slurm's time(2) can lag by a clock tick.
start_requeued_job() {
  wait_until is_job_pending "$1"
  wait_until eval "((\$(get_time_ms) >= $(($(get_time_ms) / 1000 * 1000 + 1100))))"
  scontrol update JobId="$1" StartTime=now
}

# Builds `task`, which creates the file ready.JOB_ID.RANK and waits. It ignores SIGUSR1 and SIGUSR2.
compile_slurm_task() {
  compile_c task << 'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  char path[64];
  signal(SIGUSR1, SIG_IGN);
  signal(SIGUSR2, SIG_IGN);
  sprintf(path, "ready.%s.%s", getenv("SLURM_JOB_ID"), getenv("SLURM_PROCID"));
  close(creat(path, 0644));
  for (;;) pause();
}
END
}

# Selects the Intel MPI of $CASE_CONDA_PREFIX, and builds `solver` with it. After MPI_Init, each rank creates
# the file ready.HOST.PID. Rank 1 then waits in write_checkpoint, and the others in exchange_halo.
use_intel_mpi() {
  export I_MPI_ROOT=$CASE_CONDA_PREFIX PATH=$CASE_CONDA_PREFIX/bin:$PATH I_MPI_PIN=0 FI_PROVIDER=tcp FI_TCP_IFACE=lo
  compile_c solver -L"$I_MPI_ROOT/lib" -l:libmpi.so.12 -Wl,-rpath,"$I_MPI_ROOT/lib" << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int MPI_Init(int*, char***);
void write_checkpoint(void) { for (;;) pause(); }
void exchange_halo(void) { for (;;) pause(); }
int main(void) {
  char host[65], path[96];
  MPI_Init(0, 0);
  gethostname(host, sizeof host);
  sprintf(path, "ready.%s.%d", host, getpid());
  close(creat(path, 0644));
  if (atoi(getenv("PMI_RANK")) == 1) write_checkpoint();
  exchange_halo();
}
END
}

# Makes each later `squeue` create the file `queried` when it ends.
record_squeue_calls() {
  mkdir bin
  printf '#!/bin/bash\ntrap "touch /tmp/case/queried" EXIT\n%s "$@"\n' "$(command -v squeue)" > bin/squeue
  chmod +x bin/squeue
  PATH=$PWD/bin:$PATH
}
