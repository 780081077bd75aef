"""The frames of Debian's programs, compared with those of eu-stack and gdb."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from tgfs_testing import wait_until
from tgfs_testing.mpi import read_eu_stack, run_mpi_job
from tgfs_testing.processes import run_target

LAMMPS_INPUT = """
units lj
lattice fcc 0.8442
region box block 0 8 0 8 0 8
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 87287
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
fix 1 all nve
run 100000000
"""

# gdb also infers frames of inlined calls and tail calls, which are not on the stack.
GDB_SCRIPT = """
import json
frame, names = gdb.newest_frame(), []
while frame:
    if frame.type() == gdb.NORMAL_FRAME:
        names.insert(0, frame.name() or "")
    frame = frame.older()
print("FRAMES", json.dumps(names))
"""


def read_gdb_stack(pid):
    settings = ["-iex", "set debuginfod enabled off", "-iex", "set backtrace past-main on"]
    command = ["gdb", "-nx", "-batch", *settings, "-p", str(pid), "-ex", f"python exec({GDB_SCRIPT!r})"]
    return json.loads(re.search("FRAMES (.*)", subprocess.check_output(command, text=True))[1])


def check_stopped_stack(session, pid):
    directory = f"nodes/{session.get_daemons('node')[0].name}/proc/{pid}"
    session.run("write", f"{directory}/ctl", stdin="stop\n")
    frames = session.run("read", f"{directory}/stack").stdout.splitlines()
    names = ["" if frame.startswith("[") else frame for frame in frames]
    assert names == read_eu_stack(pid)
    gdb_names = read_gdb_stack(pid)
    assert len(names) == len(gdb_names)
    for name, gdb_name in zip(names, gdb_names, strict=True):
        # gdb prefers other aliases in the C library, and omits parameter lists.
        if name.startswith(("Py", "_Py", "LAMMPS_NS::")):
            assert name.split("(")[0] == gdb_name.split("(")[0]
    session.run("write", f"{directory}/ctl", stdin="resume\n")
    return frames


@pytest.mark.parametrize(
    "statement",
    ["time.sleep(300)", "sorted(range(300), key=lambda n: json.dumps([[n]], default=str))"],
    ids=["sleeping", "running"],
)
def test_python_frames_agree(session, statement):
    session.start(mount=False)
    script = f"import json, time\nprint(flush=True)\nwhile True: {statement}"
    with run_target("/usr/bin/python3", "-c", script) as process:
        for _ in range(2):
            assert "_PyEval_EvalFrameDefault" in check_stopped_stack(session, process.pid)


def test_lammps_frames_agree(session, tmp_path):
    session.start(mount=False)
    (tmp_path / "melt.in").write_text(LAMMPS_INPUT)
    command = ["lmp", "-log", "none", "-in", str(tmp_path / "melt.in")]
    run_frame = "LAMMPS_NS::Verlet::run(int)"
    with run_mpi_job("openmpi", 2, Path(shutil.which("lmp")), command) as job:
        wait_until(lambda: all(run_frame in read_eu_stack(pid) for pid in job.pids), "the start of the run")
        for pid in job.pids:
            assert run_frame in check_stopped_stack(session, pid)
