"""The GIL, and interpreters that are embedded, in a container, forked or unsupported."""

import re
import shutil
import subprocess
import sys

import psutil
import pytest

from tgfs_testing import wait_until
from tgfs_testing.conda import PYTORCH_SPECS, get_conda_prefix
from tgfs_testing.docs import run_docs_page
from tgfs_testing.processes import run_in_pid_namespace, run_target

WAITING_SOURCE = "import os\ndef load_batch(): os.write(1, b'ready\\n'), os.read(0, 1)\nload_batch()"
# PyDLL keeps the GIL during a call. The main thread needs it after its sleep.
GIL_HOLDING_SOURCE = """
import ctypes, threading, time
def hold_gil(): ctypes.PyDLL(None).pause()
def wait_for_gil():
    print("ready", flush=True)
    threading.Thread(target=hold_gil).start()
    while True: time.sleep(0.01)
wait_for_gil()
"""
EMBEDDING_SOURCE = """
#include <Python.h>
__attribute__((noinline)) int run_application(const char* source) { return PyRun_SimpleString(source) + 1; }
int main(int argument_count, char** arguments) { Py_Initialize(); return run_application(arguments[1]) - 1; }
"""


def check_gil_holder(read_process_file, process):
    wait_until(lambda: "pause" in read_process_file(process.pid, "thread_stacks"), "the call of pause")
    (holder_id,) = {thread.id for thread in process.threads()} - {process.pid}  # IDs can wrap around.
    status = read_process_file(process.pid, "status")
    assert f"gil_holder: thread 1\ngil_holder_id: {holder_id}\n" in status
    assert re.search(r"(?s)thread 1\n.*  hold_gil\n.*pause", read_process_file(process.pid, "thread_stacks"))


def test_status_names_gil_holder(python_program, read_process_file):
    is_free_threaded = "freethreading" in str(python_program)
    options = ["-X", "gil=1"] if is_free_threaded else []
    version = subprocess.check_output([python_program, "--version"], text=True).split()[1]
    with run_target(python_program, *options, "-c", GIL_HOLDING_SOURCE) as process:
        check_gil_holder(read_process_file, process)
        # The wait for the GIL shows only among the native frames.
        wait_until(lambda: "pthread_cond_timedwait" in read_process_file(process.pid, "native_stack"))
        wait_until(lambda: "pthread" not in read_process_file(process.pid, "stack"))
        assert "\nwait_for_gil\n" in read_process_file(process.pid, "stack")
    with run_target(python_program, "-c", WAITING_SOURCE) as process:
        wait_until(lambda: "gil_holder: none\n" in read_process_file(process.pid, "status"))
        shown = re.search(r"python: (\S+)", read_process_file(process.pid, "status"))[1]
        assert shown.endswith("t") == is_free_threaded
        assert f"{version}.".startswith(f"{shown.removesuffix('t')}.")


def test_other_pid_namespace(python_program, read_process_file):
    unshare = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("PID namespaces are not available")
    with run_target("env", "PYTHON_GIL=1", *unshare, python_program, "-c", GIL_HOLDING_SOURCE) as parent:
        process = parent.children()[0]
        check_gil_holder(read_process_file, process)
        assert "\nwait_for_gil\n" in read_process_file(process.pid, "stack")


def test_child_forked_by_thread(python_program, read_process_file):
    source = """
import os, threading
def load_batch(): os.write(1, b"ready\\n"), os.read(0, 1)
threading.Thread(target=lambda: os.wait() if os.fork() else load_batch()).start()
"""
    with run_target(python_program, "-W", "ignore", "-c", source) as parent:
        assert "\n<lambda>\nload_batch\n" in read_process_file(parent.children()[0].pid, "stack")


@pytest.mark.parametrize("version", ["3.9", "3.12"])
def test_application_with_shared_library(version, read_process_file, tmp_path):
    prefix = get_conda_prefix(f"python={version}")
    program, library_directory = tmp_path / "application", prefix / "lib"
    options = [f"-I{prefix}/include/python{version}", f"-L{library_directory}", f"-lpython{version}"]
    command = ["cc", "-x", "c", "-", "-o", program, *options, f"-Wl,-rpath,{library_directory}"]
    subprocess.run(command, input=EMBEDDING_SOURCE, text=True, check=True)
    with run_target("env", f"PYTHONHOME={prefix}", program, WAITING_SOURCE) as process:
        assert "main\nrun_application\n<module>\nload_batch\n" in read_process_file(process.pid, "stack")


def test_renamed_and_deleted_executable(read_process_file, tmp_path):
    """An executable of another name may be an application, so its other frames stay."""
    prefix = get_conda_prefix("python=3.10")
    program = shutil.copy(prefix / "bin/python", tmp_path / "solver")
    with run_target("env", f"PYTHONHOME={prefix}", program, "-c", WAITING_SOURCE) as process:
        (tmp_path / "solver").unlink()
        stack = read_process_file(process.pid, "stack")
        assert re.search(r"(?s)Py_RunMain\n.*\n<module>\n.*load_batch\n", stack)
        assert "_PyEval_EvalFrameDefault" not in stack


def test_interpreter_started_after_first_read(read_process_file):
    script = 'echo ready; read -r line; exec "$0" -c "$1"'
    with run_target("sh", "-c", script, sys.executable, WAITING_SOURCE) as process:
        assert "load_batch" not in read_process_file(process.pid, "stack")
        assert "python:" not in read_process_file(process.pid, "status")
        process.stdin.write(b"\n")
        process.stdout.readline()
        assert "load_batch" in read_process_file(process.pid, "stack")


def test_deep_recursion_keeps_inner_frames(read_process_file):
    source = f"""
import sys
sys.setrecursionlimit(10**6)
def recurse(depth): recurse(depth - 1) if depth else exec({WAITING_SOURCE!r}, {{}})
recurse(100000)
"""
    with run_target(sys.executable, "-c", source) as process:
        stack = read_process_file(process.pid, "stack")
        assert "[omitted frames]\nrecurse\n" in stack
        assert "recurse\n<module>\nload_batch\n" in stack


@pytest.mark.parametrize(("version", "reason"), [("3.8", "the interpreter is older than CPython 3.9")])
def test_unsupported_version_gives_native_frames(version, reason, read_process_file):
    with run_target(get_conda_prefix(f"python={version}") / "bin/python", "-c", WAITING_SOURCE) as process:
        stack = read_process_file(process.pid, "stack")
        assert re.search(rf"\[no Python frames: {reason}\]\n_PyEval_EvalFrameDefault\n", stack)
        assert "load_batch" not in stack
        assert re.search(rf"python: unsupported \({reason}\)", read_process_file(process.pid, "status"))


@run_in_pid_namespace
def test_native_option(session):
    with run_target(sys.executable, "-c", WAITING_SOURCE, job="job") as process:
        wait_until(lambda: process.status() == psutil.STATUS_SLEEPING)
        for options in [[], ["--lines"], ["--threads"], ["--lines", "--threads"]]:
            python_stack = session.run("stacks", "--format", "folded", *options).stdout
            native_stack = session.run("stacks", "--format", "folded", "--native", *options).stdout
            assert "load_batch" in python_stack and "_PyEval_EvalFrameDefault" not in python_stack
            assert "load_batch" not in native_stack and "_PyEval_EvalFrameDefault" in native_stack


@run_in_pid_namespace
def test_torchrun_tutorial_finds_line(session):
    session.environment["PATH"] += f":{get_conda_prefix(*PYTORCH_SPECS)}/bin"
    output = run_docs_page("docs/tutorial-pytorch.md", session)
    assert "4 ranks in 2 classes" in output
    assert re.search(r"train at train.py:29\n\W*save_checkpoint at train.py:18\n", output)
    assert "min: 20\nmembers: 0\n" in output
