"""The frames of Debian's programs, compared with those of eu-stack and gdb."""

import functools
import json
import os
import re
import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest

from tgfs_testing import wait_until
from tgfs_testing.mpi import read_eu_stack, run_mpi_job
from tgfs_testing.processes import run_target

SAMPLE_COUNT = int(os.environ.get("TGFS_TEST_SAMPLE_COUNT", "4"))
LIBRARY_DIRECTORY = Path("/usr/lib") / sysconfig.get_config_var("MULTIARCH")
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


def run_eu_stack(pid, *options):
    command = ["eu-stack", "-1", *options, "-p", str(pid)]
    return subprocess.check_output(command, env=os.environ | {"DEBUGINFOD_URLS": ""}, text=True)


@functools.cache
def read_function_ranges(path):
    output = subprocess.check_output(["readelf", "--debug-dump=frames,no-follow-links", path], text=True)
    return [range(int(start, 16), int(end, 16)) for start, end in re.findall(r"pc=(\w+)\.\.(\w+)", output)]


def check_unnamed_frames(pid, frames):
    """Check that each `[FILE+0xOFFSET]` is the start of the function at the address that eu-stack has."""
    locations = re.findall(
        r"^#\d+ +0x(\w+) .*- (.+)\n.*@0x(\w+)\+0x(\w+)", run_eu_stack(pid, "-m", "-b"), re.M
    )
    for frame, (address, path, base, offset) in zip(frames, reversed(locations), strict=True):
        if frame.startswith("[") and path.startswith("/"):
            is_relocated = int(base, 16) >= 1 << 32
            link_address = int(offset, 16) + (0 if is_relocated else int(base, 16))
            start = next(
                function.start for function in read_function_ranges(path) if link_address in function
            )
            assert frame.startswith(f"[{Path(path).name}+{start:#x}] #"), address


def check_stopped_stack(session, pid, uses_gdb=True):
    directory = f"nodes/{session.get_daemons('node')[0].name}/proc/{pid}"
    session.run("write", f"{directory}/ctl", stdin="stop\n")
    frames = session.run("read", f"{directory}/native_stack").stdout.splitlines()
    # A debugger always stops the thread, and so never has to infer a frame pointer.
    frames = [frame for frame in frames if frame != "[inferred callers]"]
    names = ["" if frame.startswith("[") else frame for frame in frames]
    # eu-stack does not demangle Fortran's module procedures.
    assert names == [re.sub(r"^__(\w+)_MOD_", r"\1::", name) for name in read_eu_stack(pid)]
    check_unnamed_frames(pid, frames)

    source = session.run("read", f"{directory}/native_stack_source").stdout
    expected_lines = re.findall(
        r"^    \S*?([^/\s]+?:[1-9]\d*)(?::\d+)?$", run_eu_stack(pid, "-s", "-i"), re.M
    )
    assert re.findall(r" at (\S+)$", source, re.M) == expected_lines[::-1]

    gdb_names = read_gdb_stack(pid) if uses_gdb else names
    for name, gdb_name in zip(names, gdb_names, strict=True):
        # gdb prefers other aliases in the C library, and omits parameter lists.
        if name.startswith(("Py", "_Py", "LAMMPS_NS::")):
            assert name.split("(")[0] == gdb_name.split("(")[0]
    session.run("write", f"{directory}/ctl", stdin="resume\n")
    return frames


def sample_stacks(session, pid):
    return [check_stopped_stack(session, pid, uses_gdb=index == 0) for index in range(SAMPLE_COUNT)]


@pytest.mark.parametrize(
    "statement",
    ["time.sleep(300)", "sorted(range(300), key=lambda n: json.dumps([[n]], default=str))"],
    ids=["sleeping", "running"],
)
def test_python_frames_agree(session, statement):
    session.start(mount=False)
    script = f"import json, time\nprint(flush=True)\nwhile True: {statement}"
    with run_target("/usr/bin/python3", "-c", script) as process:
        assert all("_PyEval_EvalFrameDefault" in frames for frames in sample_stacks(session, process.pid))


def test_lammps_frames_agree(session, tmp_path):
    session.start(mount=False)
    (tmp_path / "melt.in").write_text(LAMMPS_INPUT)
    command = ["lmp", "-log", "none", "-in", str(tmp_path / "melt.in")]
    run_frame = "LAMMPS_NS::Verlet::run(int)"
    with run_mpi_job("openmpi", 2, Path(shutil.which("lmp")), command) as job:
        wait_until(lambda: all(run_frame in read_eu_stack(pid) for pid in job.pids), "the start of the run")
        assert all(run_frame in frames for frames in sample_stacks(session, job.pids[1]))


def test_fortran_frames_agree(session, tmp_path):
    """LAPACK's test program, which first waits for its input and then computes."""
    session.start(mount=False)
    # The reference BLAS: eu-stack fails in OpenBLAS's kernels, which lack call frame information.
    search_path = f"LD_LIBRARY_PATH={LIBRARY_DIRECTORY}/blas:{LIBRARY_DIRECTORY}/lapack"
    script = f"echo; {search_path} exec {LIBRARY_DIRECTORY}/lapack/xlintstd > {tmp_path}/output"
    with run_target("sh", "-c", script) as process:
        wait_until(lambda: read_eu_stack(process.pid)[-1:] == ["read"], "the read of the input")
        assert any("libgfortran" in frame for frame in check_stopped_stack(session, process.pid))
        parameters = (LIBRARY_DIRECTORY / "lapack/dtest.in").read_text().partition("DGE ")[0]
        process.stdin.write((parameters + "DGE 11\n" * 1000).encode())
        assert len({tuple(frames) for frames in sample_stacks(session, process.pid)}) > 1
