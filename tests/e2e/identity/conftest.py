import contextlib
import os
import re
import subprocess

import psutil
import pytest

from tgfs_testing.mpi import MPI_ENVIRONMENT


@pytest.fixture
def start_process(tmp_path):
    """A function that starts a command with further variables. Its processes end with the test."""
    marker = str(tmp_path)
    processes = []

    def start(*command, **variables):
        environment = os.environ | MPI_ENVIRONMENT | {name: str(value) for name, value in variables.items()}
        environment |= {"TMPDIR": marker, "OMPI_MCA_btl_vader_backing_directory": marker}
        processes.append(
            psutil.Popen(
                list(map(str, command)),
                env=environment,
                cwd=tmp_path,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                text=True,
                start_new_session=True,
            )
        )
        return processes[-1]

    yield start
    for process in processes:
        with contextlib.suppress(psutil.Error):
            for child in process.children(recursive=True):
                with contextlib.suppress(psutil.Error):
                    child.kill()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, 9)
        process.wait()
        process.stdout.close()


@pytest.fixture
def find_rank(session):
    """A function that returns the job and rank of a PID, or None. It starts `session`."""
    session.start(mount=False)

    def find(pid):
        status = session.run("read", f"nodes/@all/proc/{pid}/status", check=False).stdout
        match = re.search(r"job: (\S+)\s+rank: (\d+)", status)
        return match and (match[1], int(match[2]))

    return find
