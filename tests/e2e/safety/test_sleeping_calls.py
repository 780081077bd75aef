"""No file of a process changes a blocked call or allocates the process's memory."""

import errno
import functools
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tgfs_testing.processes import run_in_pid_namespace, run_target

pytestmark = pytest.mark.usefixtures("require_fuse")

ROUND_COUNT = 1 if "TGFS_TEST_GUEST" in os.environ else 3
# The directories that list no file. A new one fails the test until it has an entry.
EXPRESSIONS = {
    "globals": ["element_count"],
    "values": ["index"],
    "summaries": [],
}
# These pause all threads or read much memory, and so are read only for the process.
PROCESS_EXPRESSIONS = [
    "values/state",
    *(f"values/{name}_array[100000:100004]" for name in ("shared", "unnamed", "private")),
    *(f"summaries/{name}_array[0:element_count]" for name in ("shared", "private")),
]


def list_files(directory):
    for path in directory.iterdir():
        if not path.is_dir():
            yield path
        elif any(path.iterdir()):
            yield from list_files(path)
        elif "children" not in path.parts:
            yield from (path / expression for expression in EXPRESSIONS[path.name])


def read_file(directory, path):
    try:
        return path.read_bytes()
    except OSError as error:
        raise AssertionError(f"{path.relative_to(directory)}: {error}") from None


def read_thread_states(pid):
    """Return the state and the count of sleeps of each thread that no read may wake."""
    states = {}
    for path in Path(f"/proc/{pid}/task").glob("*/status"):
        fields = dict(line.split(":\t") for line in path.read_text().splitlines() if ":\t" in line)
        if fields["Name"].startswith("!"):
            states[fields["Name"]] = fields["State"], fields["voluntary_ctxt_switches"]
    return states


def read_array_residency(pid):
    """Return the present pages of the three arrays, which are the only mappings of their size."""
    entries = []
    with Path(f"/proc/{pid}/pagemap").open("rb") as page_map:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            if end - start >= 32 << 20 and line.split()[1].startswith("rw"):
                page_size = os.sysconf("SC_PAGESIZE")
                data = os.pread(page_map.fileno(), (32 << 20) // page_size * 8, start // page_size * 8)
                entries.append(sum(byte >> 7 for byte in data[7::8]))
    assert len(entries) == 3
    return entries


@pytest.mark.parametrize("has_perf_events", [True, False])
@run_in_pid_namespace
def test_no_file_changes_a_sleeping_job(session, start_session, tmp_path, has_perf_events):
    program, source = tmp_path / "sleeping_rank", Path(__file__).with_name("sleeping_rank.c")
    subprocess.run(["gcc", "-g", "-O2", "-pthread", "-o", program, source, "-lutil"], check=True)
    start_session(has_perf_events)
    with (
        tempfile.NamedTemporaryFile(dir="/dev/shm") as shared_file,
        run_target(program, shared_file.name, job="job") as rank,
    ):

        def observe_rank():
            block_count = Path(shared_file.name).stat().st_blocks
            return read_thread_states(rank.pid), read_array_residency(rank.pid), block_count

        first_observation = observe_rank()
        directory = session.mount / "jobs/job/0"
        paths = [*list_files(directory), *(directory / name for name in PROCESS_EXPRESSIONS)]
        assert {"core", "variables", "evidence", "index"} <= {path.name for path in paths}
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(functools.partial(read_file, directory), paths * ROUND_COUNT))

        summary = (directory / "summaries/shared_array[0:element_count]").read_text()
        assert "max: 5" in summary
        with pytest.raises(OSError, match=os.strerror(errno.EFAULT)):
            (directory / "summaries/unnamed_array[0:element_count]").read_text()
        assert observe_rank() == first_observation
        rank.stdin.close()
        assert rank.stdout.readline() == b"end\n"
