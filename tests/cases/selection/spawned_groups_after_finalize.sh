#!/bin/bash
# An MPICH job on two hosts spawns a monitor on the first host, and then the groups `ocean` and `ice` on both. These work on
# after MPI_Finalize. No complete result has ranks of both groups. With trigger=0 they do not call MPI_Finalize.
# user: root
# conda: mpich=5
# timeout: 150
. "$CASE_COMMON"
trigger=1
compile_c program -g -DFINALIZES=$trigger -I"$CASE_CONDA_PREFIX/include" -L"$CASE_CONDA_PREFIX/lib" \
  -lmpi -Wl,-rpath,"$CASE_CONDA_PREFIX/lib" << 'END'
#include <mpi.h>
#include <stdio.h>
void spawn_group(char* name, int size) {
  MPI_Comm children;
  MPI_Comm_spawn("./program", (char*[]){name, 0}, size, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE);
  MPI_Comm_disconnect(&children);
}
int main(int argument_count, char** arguments) {
  MPI_Init(0, 0);
  if (argument_count == 1) {
    spawn_group("monitor", 1);
    spawn_group("ocean", 2);
    spawn_group("ice", 2);
    puts("ready"); fflush(stdout);
  }
  if (argument_count > 1) {
    MPI_Comm parent;
    MPI_Comm_get_parent(&parent);
    MPI_Comm_disconnect(&parent);
    if (FINALIZES) MPI_Finalize();
    puts("ready"); fflush(stdout);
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
wait_until has_lines 7 ready
run_tgfs read jobs/@all/@all/cmdline
expect_output ocean
for name in $(tgfs ls jobs); do
  run_tgfs read "jobs/${name%/}/@all/cmdline"
  if ((exit_status == 0)) && has_output 'program ocean' && has_output 'program ice'; then fail_case "job $name has ranks of two groups: $output"; fi
done
