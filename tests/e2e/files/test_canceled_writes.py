import json
import os
import subprocess
import sys

from tgfs_testing import SOURCE_DIRECTORY, generate_workload, wait_until

PART_BYTES = 512 << 10
WRITER = f"""
import os, sys, tgfs
file = tgfs.Session(sys.argv[1]).open_file("nodes/sim0/files/data/file", os.O_WRONLY)
print(flush=True)
input()
file.write_bytes(b"x" * {8 * PART_BYTES})
"""


def test_large_library_write_sends_no_further_part_after_its_client_is_killed(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    path = tmp_path / "data/file"
    path.touch()
    cluster = start_cluster(generate_workload(1, 1), "--export", f"data={path.parent}:rw")

    def count_pending_operations():
        status = json.loads(cluster.run("status", "--format", "json", check=False).stdout)
        return int(status["counters"]["pending_operations"])

    arguments = [sys.executable, "-c", WRITER, cluster.session_directory]
    environment = {**cluster.environment, "PYTHONPATH": str(SOURCE_DIRECTORY / "python")}
    with subprocess.Popen(
        arguments, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as writer:
        try:
            assert writer.stdout.readline()
            wait_until(lambda: count_pending_operations() == 0, "the end of the open")
            cluster.pause_daemons("sim0")
            os.write(writer.stdin.fileno(), b"\n")
            wait_until(count_pending_operations, "the first part")
        finally:
            writer.kill()
    count_pending_operations()  # The front end has then seen the end of the connection.
    cluster.resume_daemons()
    wait_until(lambda: cluster.count_open_groups() == 0, "the end of the write")
    assert path.stat().st_size <= PART_BYTES
