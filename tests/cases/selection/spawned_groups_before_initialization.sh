#!/bin/bash
# An MPICH job on two hosts has spawned a monitor on the first host. Its next group has one rank on each host, and has not called
# MPI_Init. Each of the two is a partial job, which names the cause. With trigger=0 they have called it, and form one job.
# user: root
# conda: mpich=5
# timeout: 150
. "$CASE_COMMON"
trigger=1
compile_c program -g -DDELAYS_INITIALIZATION=$trigger -I"$CASE_CONDA_PREFIX/include" -L"$CASE_CONDA_PREFIX/lib" \
  -lmpi -Wl,-rpath,"$CASE_CONDA_PREFIX/lib" << 'END'
#include <mpi.h>
#include <stdio.h>
void spawn_group(char* name, int size) {
  MPI_Comm children;
  MPI_Comm_spawn("./program", (char*[]){name, 0}, size, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE);
}
int main(int argument_count, char** arguments) {
  int is_ocean = argument_count > 1 && !strcmp(arguments[1], "ocean");
  if (!is_ocean || !DELAYS_INITIALIZATION) MPI_Init(0, 0);
  if (is_ocean) { puts("ready"); fflush(stdout); }
  if (argument_count == 1) {
    spawn_group("monitor", 1);
    spawn_group("ocean", 2);
  }
  sleep(600);
}
END
tgfsd --role front_end --detach
for index in 2 3; do
  unshare --pid --fork --mount-proc sh -c "tgfsd --role node --name host$index; true" &
  echo $! > namespace_owner.127.0.0.$index
done
are_nodes_up() { [[ $(tgfs topology | grep -c ' node .* up') == 2 ]]; }
wait_until are_nodes_up
cat > mock_ssh << 'END'
#!/bin/bash
while [[ $1 == -* ]]; do shift; done
namespaces=/proc/$(< "${0%/*}/namespace_owner.$1")/ns
exec nsenter --pid="$namespaces/pid_for_children" --mount="$namespaces/mnt" --wd="$PWD" sh -c "${*:2}"
END
chmod +x mock_ssh
MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp FI_TCP_IFACE=lo "$CASE_CONDA_PREFIX/bin/mpiexec.hydra" -iface lo -launcher ssh \
  -launcher-exec "$PWD/mock_ssh" -hosts 127.0.0.2,127.0.0.3 -n 2 ./program > ready &
wait_until has_lines 2 ready
run_tgfs read jobs/@all/@all/cmdline
if ((trigger)); then expect_output '^partial: 5 of 5'; expect_output 'spawned group is not readable'; else expect_output '^complete: 5 of 5'; fi
ocean_job_count=0
for name in $(tgfs ls jobs); do
  run_tgfs read "jobs/${name%/}/@all/cmdline"
  has_output 'program ocean' || continue
  reject_output 'program monitor'
  expect_status $((trigger ? 3 : 0))
  ((++ocean_job_count))
done
expect_equal 'jobs with a rank of ocean' $((trigger ? 2 : 1)) "$ocean_job_count"
