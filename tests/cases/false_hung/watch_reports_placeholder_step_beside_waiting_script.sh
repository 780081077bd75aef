#!/bin/bash
# A batch script with the manual's `tgfs watch` line runs a step that only awaits its end, and then itself waits for input, in a
# command and in a builtin. `watch` exits only once the script just waits for that step.
# user: root
# timeout: 150
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
start_slurm
compile_slurm_task
mkfifo -m 666 command_input builtin_input
cat > job.sh << 'END'
#!/bin/bash
(tgfs watch --after 2s --network 127.0.0.0/8; echo "watch exited with $?") &
srun --overlap ./task &
cat command_input
read -r < builtin_input
wait
END
submit_job --nodelist n1 --output job.log job.sh
poll_until 60 grep -Eqs 'the watch goes on|exited' job.log
for input in command_input builtin_input; do
  # An exit would follow within two further windows.
  ! poll_until 6 grep -q exited job.log || fail_case "watch has exited during the wait for $input: $(< job.log)"
  echo > $input
done
poll_until 60 grep -q 'watch exited with 4' job.log || fail_case "watch has not reported the hang: $(< job.log)"
