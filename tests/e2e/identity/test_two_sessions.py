"""Two sessions of one user read the same ranks."""

import collections
import os
import signal
import sys
import uuid

import tgfs
from tgfs_testing.session import Session

READER = """
import sys, tgfs
with tgfs.Session(sys.argv[1]) as session, session.open(sys.argv[2]) as group:
    print(group.read().is_complete, flush=True)
    while True:
        group.read()
"""


def test_reads_of_another_session_change_no_state(register_session, start_process):
    job = f"job-{uuid.uuid4().hex[:8]}"
    ranks = [
        start_process("sh", "-c", "while :; do :; done", PMI_JOBID=job, PMI_RANK=rank, PMI_SIZE=5)
        for rank in range(5)
    ]
    # A woken rank then waits for the time slice of rank 0.
    for rank in ranks:
        os.sched_setaffinity(rank.pid, {max(os.sched_getaffinity(0))})
        os.sched_setscheduler(rank.pid, os.SCHED_BATCH, os.sched_param(0))
    sessions = [register_session(Session()) for _ in range(2)]
    for session in sessions:
        session.start(mount=False)
    arguments = [sessions[0].session_directory, f"jobs/{job}/@all/registers"]
    reader = start_process(sys.executable, "-c", READER, *arguments, PYTHONPATH=os.pathsep.join(sys.path))
    assert reader.stdout.readline() == "True\n"

    results = []
    with tgfs.Session(sessions[1].session_directory) as client:
        for _ in range(30):
            # The session last saw the ranks run, so it knows nothing of the stop.
            client.read(f"jobs/{job}/@all/status")
            for rank in ranks[1:]:
                rank.send_signal(signal.SIGSTOP)
                # As a shell with job control does. This removes the stop signal from /proc/PID/stat.
                os.waitpid(rank.pid, os.WUNTRACED)
            results.append(client.read(f"jobs/{job}/@all/cmdline", where="state=stopped"))
            for rank in ranks[1:]:
                rank.send_signal(signal.SIGCONT)
    counts = collections.Counter(str(result.members.ok) for result in results if result.is_complete)
    assert set(counts) == {"1-4"}
    assert reader.poll() is None
