#!/bin/bash
# An idle server runs beside steps that are too short for any search, and that only Slurm's accounting shows.
# `tgfs watch` exits with status 5 only after the last of them. Its own steps do not count.
. "$CASE_COMMON"
mkdir bin
printf '#!/bin/bash\necho "job|4701|RUNNING|n1|4701|100"\n' > bin/squeue
cat > bin/sacct << 'END'
#!/bin/bash
echo query >> /tmp/case/queries
(($(wc -l < /tmp/case/queries) > 2)) || date +%s > /tmp/case/end_time
printf '%s\n' '4701|Unknown|job' '4701.0|Unknown|server' "4701.7|$(< /tmp/case/end_time)|solver" "4701.8|$(date +%s)|tgfs"
END
chmod +x bin/squeue bin/sacct
start_session
job_name=4701.0
start_job 1 python3 -c 'import socket; socket.create_server(("127.0.0.1", 0)).accept()'
run_command env PATH="$PWD/bin:$PATH" SLURM_JOB_ID=4701 tgfs watch --after 1s --exit-on stalled
expect_status 5
(($(wc -l < queries) > 2)) || fail_case "watch exited after $(wc -l < queries) queries of sacct, while steps still ran"
