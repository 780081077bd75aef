"""`tgfs profile` and the file `profile`."""

import json
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest

import tgfs
from tgfs_testing import wait_until
from tgfs_testing.mpi import read_eu_stack, run_mpi_job
from tgfs_testing.processes import run_in_pid_namespace, run_target


def profile_until_named(session, *options):
    """Return the first report that names a rank. On shared cores, a short profile can lack the evidence."""
    for duration in ("4s", "12s", "36s"):
        report = session.run_json(
            "profile", "--duration", duration, "--format=json", "--timeout=60s", *options
        )
        if report["result"]["stragglers"]["members"]:
            break
    return report


@pytest.mark.parametrize(
    ("implementation", "work", "function"),
    [
        ("openmpi", "compute", "relax_grid"),
        ("mpich", "sleep", "read_mesh"),
        ("mpich", "deep", "relax_large_grid"),
    ],
)
@run_in_pid_namespace
def test_straggler_is_named_with_its_host_and_function(session, tmp_path, implementation, work, function):
    program, folded_path, graph_path = tmp_path / "ring", tmp_path / "folded", tmp_path / "graph.svg"
    source = Path(__file__).with_name("imbalanced_ring.c")
    subprocess.run([f"mpicc.{implementation}", "-O1", "-o", program, source], check=True)
    session.start(mount=False)
    with run_mpi_job(implementation, 3, program, [str(program), "1", work]) as job:
        wait_until(lambda: function in read_eu_stack(job.pids[1]), "the end of MPI_Init")
        report = profile_until_named(session, "--folded", folded_path, "--flame-graph", graph_path)
    profile = report["result"]
    assert report["status"] == "complete"
    assert (profile["stragglers"]["members"], profile["stragglers"]["nodes"]) == (
        "1",
        session.get_daemons("node")[0].name,
    )
    assert f"The extra time is in {function}." in report["summary"]
    assert sum(int(line.rpartition(" ")[2]) for line in folded_path.open()) == profile["sum_us"]
    assert function in ElementTree.parse(graph_path).getroot().itertext()


@pytest.mark.parametrize("mode", ["slow_poll", "slow_worker"])
@run_in_pid_namespace
def test_straggler_is_named_behind_a_poll_or_an_idle_main_thread(session, tmp_path, mode):
    program = tmp_path / "imbalance"
    source = Path(__file__).with_name("imbalance.c")
    subprocess.run(["mpicc.mpich", "-O1", "-o", program, source, "-lm", "-pthread"], check=True)
    session.start(mount=False)
    with run_mpi_job("mpich", 3, program, [str(program), mode]):
        wait_until(lambda: "run_steps" in session.run("stacks", "--threads", "--ranks=1", check=False).stdout)
        report = profile_until_named(session)
    assert report["result"]["stragglers"]["members"] == "1"
    assert "compute" in [node["frame"] for node in report["result"]["frames"]]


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
