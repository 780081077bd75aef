"""`tgfs profile` and the file `profile`.

The CPU time of a rank varies with the host's load, and so would a verdict on it. Verdicts on a finite
imbalance are tested on recorded shares, in tests/unit/filter/profile_test.cpp.
"""

import contextlib
import json
import subprocess
import sys
import sysconfig
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

import pytest

import tgfs
from tgfs_testing import wait_until
from tgfs_testing.mpi import run_mpi_job
from tgfs_testing.processes import run_in_pid_namespace, run_target

TIME_USES = [
    "work",
    "sleep",
    "communication",
    "cpu_wait",
    "hidden_work",
    "helper_wait",
    "helper_work",
    "helper_sleep",
]
SVG = "{http://www.w3.org/2000/svg}"


@contextlib.contextmanager
def run_job(session, directory, implementation, name, mode):
    """Run 3 ranks of the program `name` in `mode`, from the end of their MPI_Init on."""
    program = directory / name
    source = Path(__file__).with_name(f"{name}.c")
    subprocess.run([f"mpicc.{implementation}", "-O1", "-o", program, source, "-lm", "-pthread"], check=True)
    session.start(mount=False)

    def have_ranks_started():
        stacks = [session.run("stacks", "--threads", f"--ranks={rank}", check=False) for rank in range(3)]
        return all("take_step" in stack.stdout or "run_steps" in stack.stdout for stack in stacks)

    with run_mpi_job(implementation, 3, program, [str(program), mode]):
        wait_until(have_ranks_started, "the end of MPI_Init")
        yield


def wait_for_shares(session, are_expected):
    """Profile until `are_expected` accepts the ranks' sums of shares, by TIME_USES. Return their files."""
    with (
        tgfs.Session(session.session_directory) as client,
        client.open("jobs/@all/@all/profile", filter="concat", timeout="30s") as group,
    ):

        def read_expected_profiles():
            profiles = [item["content"] for item in group.read().data]
            sums = [Counter() for _ in profiles]
            for profile, totals in zip(profiles, sums, strict=True):
                for period in profile.partition("# shares:")[2].partition("\n")[0].split():
                    totals.update(dict(zip(TIME_USES, map(int, period.split("/")), strict=True)))
            return len(sums) == 3 and are_expected(sums) and profiles

        return wait_until(read_expected_profiles, "the expected shares")


def wait_for_straggler(session):
    """Return the first report that names a rank. On shared cores, a profile can lack the evidence."""

    def read_report_with_straggler():
        report = session.run_json("profile", "--duration=4s", "--format=json", "--timeout=60s")
        return report["result"]["stragglers"]["members"] and report

    return wait_until(read_report_with_straggler, "a straggler", timeout_s=120)


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@run_in_pid_namespace
def test_straggler_is_named_with_its_host_and_function(session, tmp_path, implementation):
    folded_path, graph_path = tmp_path / "folded", tmp_path / "graph.svg"
    options = ["--format=json", "--timeout=60s", "--folded", folded_path, "--flame-graph", graph_path]
    with run_job(session, tmp_path, implementation, "endless_step", "sleep"):
        report = session.run_json("profile", *options)
    profile = report["result"]
    assert report["status"] == "complete"
    assert (profile["stragglers"]["members"], profile["stragglers"]["nodes"]) == (
        "1",
        session.get_daemons("node")[0].name,
    )
    assert "The extra time is in read_mesh." in report["summary"]
    assert sum(int(line.rpartition(" ")[2]) for line in folded_path.open()) == profile["sum_us"]
    assert "read_mesh" in ElementTree.parse(graph_path).getroot().itertext()


@pytest.mark.parametrize(
    ("implementation", "mode", "wait", "frames"),
    [
        ("openmpi", "compute", "communication", "main;take_step;relax_grid"),
        ("mpich", "deep", "communication", "main;take_step;relax_large_grid;relax_grid"),
        ("mpich", "poll", "sleep", "main;take_step;relax_grid"),
        ("mpich", "worker", "communication", "start_thread;take_step;relax_grid"),
    ],
)
@run_in_pid_namespace
def test_only_the_straggler_has_work(session, tmp_path, implementation, mode, wait, frames):
    def are_expected(sums):
        is_working = sums[1]["work"] > 0 and sums[1][wait] == 0
        return is_working and all(sums[rank][wait] > 5 * sums[rank]["work"] for rank in (0, 2))

    with run_job(session, tmp_path, implementation, "endless_step", mode):
        profiles = wait_for_shares(session, are_expected)
        report = wait_for_straggler(session)
    assert [frames in profile for profile in profiles] == [False, True, False]
    assert report["result"]["stragglers"]["members"] == "1"
    assert f"The extra time is in {frames.split(';')[2]}." in report["summary"]


@pytest.mark.parametrize("mode", ["slow_loader", "slow_thread_loader"])
@run_in_pid_namespace
def test_work_of_a_loader_is_measured(session, tmp_path, mode):
    """The loader of rank 1 takes four times as long as the others."""

    def are_expected(sums):
        helper_times = [totals["helper_work"] for totals in sums]
        is_waiting = sums[1]["helper_wait"] > 0.8 * sums[1]["work"]
        return is_waiting and helper_times[1] > 2 * max(helper_times[::2]) and min(helper_times) > 500

    with run_job(session, tmp_path, "mpich", "imbalance", mode):
        wait_for_shares(session, are_expected)


@run_in_pid_namespace
def test_length_of_a_helpers_sleeps_is_measured(session, tmp_path):
    """Sleeps of 60 ms in rank 1 have a weight of 5.9, and those of 4 ms in the others one of 2.3."""

    def are_expected(sums):
        sleep_times = [totals["helper_sleep"] for totals in sums]
        return sleep_times[1] > 1.5 * max(sleep_times[::2]) and min(sleep_times) > 0

    with run_job(session, tmp_path, "mpich", "imbalance", "slow_mutex"):
        wait_for_shares(session, are_expected)


@run_in_pid_namespace
def test_equally_slow_loaders_give_no_straggler(session, tmp_path):
    with run_job(session, tmp_path, "mpich", "imbalance", "loader"):
        report = session.run_json("profile", "--format=json", "--timeout=60s")
    assert report["result"]["stragglers"]["members"] == ""


@run_in_pid_namespace
def test_names_are_no_markup_in_a_flame_graph(session, tmp_path):
    name = "</text><script>alert(1)</script>]]>&\uffff"
    source = f"""
import time
def wait(): print(flush=True); time.sleep(600)
wait.__code__ = wait.__code__.replace(co_name={name!a}, co_qualname={name!a})
wait()"""
    session.start(mount=False)
    with run_target(sys.executable, "-c", source, job="job"):
        session.run("profile", "--duration=5s", "--timeout=60s", "--flame-graph", tmp_path / "graph.svg")
    root = ElementTree.parse(tmp_path / "graph.svg").getroot()
    assert ["alert" in script.text for script in root.iter(f"{SVG}script")] == [False]
    assert any(text.text.startswith(name[:-1]) for text in root.iter(f"{SVG}text"))


@run_in_pid_namespace
def test_unused_interpreter_costs_no_captures(session):
    """LAMMPS links libpython. Captures would give 20 samples a second, and the ring gives 99."""
    preload = f"LD_PRELOAD={sysconfig.get_config_var('INSTSONAME')}"
    session.start(mount=False)
    with (
        tgfs.Session(session.session_directory) as client,
        run_target("env", preload, "sh", "-c", "echo; while :; do :; done", job="job"),
        client.open("jobs/job/@all/profile", filter="profile", timeout="30s") as group,
    ):

        def has_ring_samples():
            profile = group.read().data
            running_us = sum(node["own_us"] for node in profile["frames"] if node["depth"] > 0)
            return running_us > 500_000 and profile["sample_count"] > 40e-6 * running_us

        wait_until(has_ring_samples, "the samples of the ring")


@run_in_pid_namespace
def test_python_frames_outlast_their_process(session):
    source = "import time\ndef load_batch(): time.sleep(600)\nprint(flush=True); load_batch()"
    session.start(mount=False)
    with tgfs.Session(session.session_directory) as client:
        with (
            run_target(sys.executable, "-c", source, job="job"),
            client.create_group("jobs/job/@all") as path,
        ):
            group = client.open(f"{path}/@all/profile", filter="profile")
            wait_until(lambda: "load_batch" in [node["frame"] for node in group.read().data["frames"]])
        assert "load_batch" in [node["frame"] for node in group.read().data["frames"]]


def test_relays_merge_the_profiles_exactly(cluster):
    text = (
        cluster.mount / "jobs/sim/@all:filter=profile:library_frames=true:format=folded/profile"
    ).read_text()
    times = {line.rpartition(" ")[0]: int(line.rpartition(" ")[2]) for line in text.splitlines()[1:]}
    classes = json.loads(cluster.run("read", "jobs/sim/@all:format=json/stack").stdout)["result"]
    assert times == {item["content"].strip().replace("\n", ";"): item["count"] * 10**6 for item in classes}
