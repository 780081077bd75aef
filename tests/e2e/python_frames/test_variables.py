"""`variables` and `globals/NAME` of Python processes."""

import contextlib
import errno
import os
import subprocess
import sys

import pytest

from tgfs_testing import wait_until
from tgfs_testing.processes import run_in_pid_namespace, run_target

EXPECTED_VARIABLES = r"""global_step: 41
trainer: <Trainer>
inspected: <Trainer>
point: <Point>
namespace: <types.SimpleNamespace>
fit.self: <Trainer>
fit.step: 41
fit.extra: <tuple, length 1>
fit.negative: -5
fit.large: 1267650600228229401496703205376
fit.huge: <int>
fit.ratio: 0.1
fit.whole: 2.0
fit.is_ready: True
fit.nothing: None
fit.name: "größe \"\n"
fit.long_text: <str, length 81>
fit.batch: <list, length 3>
fit.queue: <collections.deque, length 1>
fit.impostor: <int>
fit.wait: <function>
fit.captured: 42
wait.captured: 42
"""
EXPECTED_GLOBALS = {
    "global_step": "41",
    "trainer.epoch": "3",
    "trainer.options.rate": "0.25",
    "inspected.epoch": "4",
    "point.y": "6",
    "namespace.seed": "9",
    "json.decoder.counter": "11",
    "posixpath.sep": '"/"',
}


def test_values(python_program, read_process_file, targets):
    with run_target(python_program, targets / "values.py", 41) as process:
        variables = read_process_file(process.pid, "variables")
        assert variables.replace("Trainer.fit.<locals>.", "").replace("Trainer.", "") == EXPECTED_VARIABLES
        for name, value in EXPECTED_GLOBALS.items():
            assert read_process_file(process.pid, f"globals/{name}") == f"{value}\n", name
        for name in ["missing", "point.x", "trainer.missing", "global_step.real", "..."]:
            with pytest.raises(FileNotFoundError):
                read_process_file(process.pid, f"globals/{name}")


def test_lookup_of_attributes(python_program, read_process_file):
    source = """
import collections, time
class Base:
    __slots__ = ("slot",)
    limit = 1
    def method(self): pass
class Config(Base):
    computed = property(lambda self: 2)
config = Config()
config.slot = 3
vars(config).update(slot=-1, computed=-1)
pair = collections.namedtuple("Pair", "first second")(4, 5)
class Options(dict):
    rate = 6
options = Options(items=7)
print(flush=True)
time.sleep(600)
"""
    expected = {"config.limit": 1, "Config.limit": 1, "config.slot": 3, "pair.second": 5}
    expected |= {"options.rate": 6, "options.items": 7}
    with run_target(python_program, "-c", source) as process:
        assert {name: int(read_process_file(process.pid, f"globals/{name}")) for name in expected} == expected
        for name in ["config.computed", "config.method"]:
            with pytest.raises(FileNotFoundError):
                read_process_file(process.pid, f"globals/{name}")


@pytest.mark.parametrize("pause", ["", "time.sleep(0.0001)"], ids=["spinning", "sleeping"])
def test_value_that_other_threads_assign(python_program, pause, read_process_file):
    """The allocator gives the memory of each old `loss` to the next `other`, and `state` keeps resizing."""
    source = f"""
import itertools, threading, time
loss = 1.5
state = {{"epoch": 8}}
def train():
    global loss
    for step in itertools.count(1):
        loss = step + 0.5
        other = step * -1.0
        del other
        state[step] = step
        state.pop(step, None)
        {pause}
for _ in range(2): threading.Thread(target=train).start()
print(flush=True)
time.sleep(600)
"""
    with run_target(python_program, "-c", source) as process:
        for _ in range(100):
            assert float(read_process_file(process.pid, "globals/loss")) % 1 == 0.5
            assert read_process_file(process.pid, "globals/state.epoch") == "8\n"


@run_in_pid_namespace
def test_filter_finds_lagging_rank(session, targets):
    with contextlib.ExitStack() as stack:
        for rank, step in enumerate([90, 17, 90]):
            stack.enter_context(run_target(sys.executable, targets / "values.py", step, job="job", rank=rank))
        session.start(mount=False)
        for path in ["min:field=Trainer.fit.step/variables", "min/globals/global_step"]:
            assert "min: 17\nmembers: 1\n" in session.run("read", f"jobs/job/@all:filter={path}").stdout


def test_globals_of_spawned_worker(read_process_file, tmp_path):
    """`sys.modules["__main__"]` of such a worker keeps the initial values."""
    script = tmp_path / "spawn.py"
    script.write_text("""
import multiprocessing, os
step = 0
def work():
    global step
    step = 5
    print(os.getpid(), flush=True)
    multiprocessing.parent_process().join()
if __name__ == "__main__":
    multiprocessing.get_context("spawn").Process(target=work).start()
""")
    with subprocess.Popen([sys.executable, script], stdout=subprocess.PIPE) as parent:
        try:
            pid = int(parent.stdout.readline())
            for name in ["step", "__main__.step"]:
                assert read_process_file(pid, f"globals/{name}") == "5\n"
        finally:
            parent.kill()


@pytest.mark.parametrize(
    ("statement", "function"),
    [
        ("import gevent; gevent.sleep(600)", "Hub.run"),
        ("threading.Thread(target=threading.Event().wait).start()", "_shutdown"),
    ],
)
def test_globals_of_script_without_a_frame(statement, function, read_process_file):
    source = f"import threading; epoch = 8; print(flush=True); {statement}"
    with run_target(sys.executable, "-c", source) as process:
        wait_until(lambda: function in read_process_file(process.pid, "stack"), function)
        assert read_process_file(process.pid, "globals/epoch") == "8\n"
        assert read_process_file(process.pid, "variables").startswith("epoch: 8\n")


def test_limits_are_not_silent(read_process_file):
    source = """
table = {f"key_{index}": index for index in range(70000)}
globals().update(list(table.items())[:5000])
print(flush=True), input()
"""
    with run_target(sys.executable, "-c", source) as process:
        assert read_process_file(process.pid, "variables").endswith("\n[omitted variables]: <too many>\n")
        assert read_process_file(process.pid, "globals/table.key_60000") == "60000\n"
        with pytest.raises(OSError, match=os.strerror(errno.E2BIG)):
            read_process_file(process.pid, "globals/table.key_69999")


def test_variables_include_a_native_library(read_process_file, tmp_path):
    library = tmp_path / "libkernel.so"
    source = b'void relax(int sweep) { write(1, "\\n", 1); pause(); }'
    subprocess.run(["gcc", "-w", "-g", "-shared", "-o", library, "-xc", "-"], input=source, check=True)
    script = f"import ctypes; epoch = 8; ctypes.CDLL('{library}').relax(5)"
    with run_target(sys.executable, "-c", script) as process:
        assert read_process_file(process.pid, "variables") == "epoch: 8\nrelax.sweep: 5\n"


@pytest.mark.parametrize(
    ("loop", "is_advancing"),
    [
        ("while True: time.sleep(0.001); self.state.counts['steps'] += 1", True),
        ("for batch in [object() for _ in range(10**6)]: time.sleep(0.001)", True),
        ("while True: time.sleep(0.001); self.state = State()", False),
    ],
    ids=["attribute", "iterator", "equal_object"],
)
def test_progress_follows_values(loop, is_advancing, python_program, read_process_file):
    source = f"""
import time
class State:
    def __init__(self): self.counts = {{"steps": 1000}}
class Trainer:
    def fit(self):
        self.state = State()
        print(flush=True)
        {loop}
Trainer().fit()
"""
    with run_target(python_program, "-c", source) as process:
        expected = f"state_changed: {str(is_advancing).lower()}"
        wait_until(lambda: expected in read_process_file(process.pid, "progress"), expected, timeout_s=20)
