"""The file `communication` of real and simulated ranks."""

import json
import os
import platform
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tgfs_testing import wait_until
from tgfs_testing.conda import PYTORCH_SPECS, get_conda_prefix
from tgfs_testing.mpi import MPI_ENVIRONMENT
from tgfs_testing.processes import run_in_pid_namespace, run_target

PROGRAMS = Path(__file__).with_name("programs")
TCP = {"OMPI_MCA_btl": "self,tcp", "OMPI_MCA_btl_tcp_if_include": "lo"}
# The library, and the variables that select its transport.
TRANSPORTS = {
    "openmpi4": ("openmpi", {}),
    "openmpi4_tcp": ("openmpi", TCP),
    "openmpi5": ("openmpi=5", {}),
    "openmpi5_tcp": ("openmpi=5", TCP),
    "mpich4": ("mpich", {}),
    "mpich4_tcp": ("mpich", {"UCX_TLS": "self,tcp", "UCX_NET_DEVICES": "lo"}),
    "mpich5": ("mpich=5", {}),
    "mpich5_ucx": ("mpich=5", {"MPIR_CVAR_NOLOCAL": "1"}),
}
UCX = {"OMPI_MCA_pml": "ucx", "OMPI_MCA_pml_ucx_tls": "any", "OMPI_MCA_pml_ucx_devices": "any"}
LIMITED_TRANSPORTS = {
    "openmpi4_ucx": ("openmpi", UCX),
    "openmpi5_ucx": ("openmpi=5", UCX),
    "mpich5_ofi": (
        "mpich=5",
        {"MPIR_CVAR_NOLOCAL": "1", "MPIR_CVAR_CH4_NETMOD": "ofi", "FI_PROVIDER": "tcp", "FI_TCP_IFACE": "lo"},
    ),
}


def start_job(directory, transport, source, *arguments, options=()):
    """Compile `source` unless it is a Path, and start 6 ranks. They end with the PID namespace."""
    library, variables = (TRANSPORTS | LIMITED_TRANSPORTS)[transport]
    pattern = f"{get_conda_prefix(library)}/bin/{{}}" if "=" in library else f"{{}}.{library}"
    environment = os.environ | MPI_ENVIRONMENT | variables
    environment |= dict.fromkeys(["OMPI_CC", "MPICH_CC"], "gcc") | dict.fromkeys(
        ["OMPI_FC", "MPICH_FC"], "gfortran"
    )
    environment |= dict.fromkeys(["TMPDIR", "OMPI_MCA_btl_vader_backing_directory"], str(directory))
    environment["PRTE_MCA_rmaps_default_mapping_policy"] = ":oversubscribe"
    if "=" in library:
        options = [*options, f"-Wl,-rpath,{get_conda_prefix(library)}/lib"]
    program = source
    if not isinstance(source, Path):
        program = directory / "pending"
        compiler = pattern.format("mpicc" if source.endswith(".c") else "mpif90")
        subprocess.run(
            [compiler, "-O2", "-g", "-w", *options, "-o", program, PROGRAMS / source],
            env=environment,
            check=True,
        )
    subprocess.Popen(
        [pattern.format("mpiexec"), "-n", "6", program, *arguments], env=environment, stdin=subprocess.DEVNULL
    )


def summarize(text):
    """Return the pending count and a line for each operation, without contexts, which differ by library."""
    text = text.partition("process_group: ")[0]
    header, *operations = re.sub(r"(?m)^  (member_count|unknown): .*\n|\S+(?=@)", "", text).split(
        "operation: "
    )
    lines = [" ".join(re.sub(r"\w+: ", "", operation).split()) for operation in operations]
    return [re.search(r"pending_count: (\w+)", header)[1], *lines]


def wait_for_classes(session, expected, reason=""):
    """Wait until the summaries by rank set match the patterns in `expected`. Return the classes' texts."""
    session.start(mount=False)
    texts = {}

    def is_matching():
        jobs = session.run("ls", "jobs").stdout.split()
        process = jobs and session.run(
            "read", f"jobs/{jobs[0].rstrip('/')}/@all:format=json:timeout=60s/communication", check=False
        )
        texts.clear()
        if process and process.returncode == 0:
            texts.update(
                {entry["members"]: entry["content"] for entry in json.loads(process.stdout)["result"]}
            )
        return texts.keys() == expected.keys() and all(
            re.search(reason, texts[ranks])
            and re.fullmatch("\n".join(lines).replace("+", "[+]"), "\n".join(summarize(texts[ranks])))
            for ranks, lines in expected.items()
        )

    try:
        wait_until(is_matching, "the expected operations")
        # The job has reached its final state, so every read must match, including a node server's first.
        session.run("down")
        session.start(mount=False)
        for index in range(4):
            assert is_matching(), f"read {index} of a new session differs"
    finally:
        print(
            *(
                f"{ranks}: {summarize(text)[:9]} {re.findall('unknown: .*', text)[:3]}"
                for ranks, text in texts.items()
            ),
            sep="\n",
        )
    return texts


@pytest.mark.parametrize("transport", [*TRANSPORTS, "openmpi4_ucx", "openmpi5_ucx"])
@run_in_pid_namespace
def test_messages(transport, session, tmp_path):
    start_job(tmp_path, transport, "pending.c", "messages")
    sent_size = "unknown" if transport == "mpich5" else "1048576"
    expected = {
        "0": ["1", "receive @0 0-4/2 any any 12"],
        "1": ["1", f"send @1 1-5/2 +2 21 {sent_size}"],
        "2": ["1", "receive world 0-5 0 23 0"],
        "3": [
            "1",
            "receive @1 0-5 +2 25 16",
            "unmatched @1 1-5/2 1 21 1048576",
            "unmatched world 0-5 -1 22 40",
        ],
        "4": ["0"],
        "5": ["1", "receive world 0-5 +1 27 8"],
    }
    if transport in LIMITED_TRANSPORTS:
        expected["1"][1] = "send unknown unknown 21 unknown"  # The caller has not kept its communicator.
        if platform.machine() == "aarch64":  # GCC describes no argument that it has loaded from the GOT.
            expected["2"][1] = "receive unknown unknown 23 0"
        wait_for_classes(session, {ranks: ["unknown", *lines[1:]] for ranks, lines in expected.items()})
        return
    texts = wait_for_classes(session, expected)
    assert re.search(r"communicator: .*\n", texts["1"])[0] in texts["3"].partition("unmatched")[2]


@pytest.mark.parametrize("transport", TRANSPORTS)
@run_in_pid_namespace
def test_collectives(transport, session, tmp_path):
    start_job(tmp_path, transport, "pending.c", "collectives")
    expected = {
        "0": ["1", "collective MPI_Allreduce @0 0-4/2"],
        "1": ["1", "collective MPI_Allreduce @1 1-5/2"],
        "2": ["1", "collective MPI_Bcast world 0-5 4"],
        "3": ["1", r"collective MPI_Gather @1 0-5 (+|-)\d 3"],
        "4": ["0"],
        "5": ["1", "collective world 0-5"],
    }
    texts = wait_for_classes(session, expected)
    assert re.search(r"communicator: .*\n", texts["1"])[0] not in texts["3"]


@pytest.mark.parametrize("transport", ["openmpi4", "openmpi5", "openmpi5_ucx", "mpich4", "mpich5"])
@run_in_pid_namespace
def test_ring_with_many_requests_is_one_class(transport, session, tmp_path):
    start_job(tmp_path, transport, "pending.c", "many", options=["-s"])
    count = "unknown" if transport in LIMITED_TRANSPORTS else "400"
    wait_for_classes(session, {"0-5": [count, *(f"receive @0 0-5 +1 {tag} 8" for tag in range(400))]})


@pytest.mark.parametrize("transport", ["openmpi4", "mpich4", "mpich5"])
@run_in_pid_namespace
def test_peer_in_an_intercommunicator_is_unknown(transport, session, tmp_path):
    start_job(tmp_path, transport, "pending.c", "bridge")
    assert (
        "joins two groups" in wait_for_classes(session, {"0-5": ["1", "receive unknown unknown 28 8"]})["0-5"]
    )


@run_in_pid_namespace
def test_unreadable_transport_is_no_empty_queue(session, tmp_path):
    start_job(tmp_path, "mpich5_ofi", "pending.c", "many")
    wait_for_classes(session, {"0-5": ["unknown"]}, reason="OFI")


@pytest.mark.parametrize("transport", ["openmpi4", "openmpi5", "mpich4"])
@run_in_pid_namespace
def test_root_that_is_in_no_variable(transport, session, tmp_path, monkeypatch):
    monkeypatch.setenv("OMPI_MCA_coll_tuned_use_dynamic_rules", "1")
    monkeypatch.setenv("OMPI_MCA_coll_tuned_bcast_algorithm", "binomial")
    start_job(tmp_path, transport, "pending.c", "roots")
    broadcast = "collective MPI_Bcast world 0-5"
    expected = {"0-2": ["1", f"{broadcast} 4"]}
    if transport == "mpich4":
        expected = {"0-1": ["1", f"{broadcast} 4"], "2": ["1", broadcast]}
    wait_for_classes(session, expected | {"3-5": ["0"]})


@pytest.mark.parametrize("transport", ["openmpi4", "mpich4"])
@run_in_pid_namespace
def test_running_job_shows_only_its_operations(transport, session, tmp_path):
    start_job(tmp_path, transport, "pending.c", "healthy")
    session.start(mount=False)
    path = "jobs/@all/@all:format=json/communication"
    wait_until(lambda: "tag: 29" in session.run("read", path, check=False).stdout, "the exchange")
    for _ in range(20):
        for entry in session.run_json("read", path)["result"]:
            messages = {line for line in summarize(entry["content"])[1:] if not line.startswith("collective")}
            assert messages <= {
                "receive world 0-5 -1 29 8",
                "unmatched world 0-5 -1 29 8",
                "send world 0-5 +1 29 8",
            }


@pytest.mark.parametrize("binding", ["mpi", "mpi_f08"])
@pytest.mark.parametrize("transport", ["openmpi4", "mpich4"])
@run_in_pid_namespace
def test_fortran(transport, binding, session, tmp_path):
    start_job(tmp_path, transport, "pending.F90", options=[f"-DBINDING={binding}"])
    wait_for_classes(
        session, {"0": ["1", "receive world 0-5 +2 31 16"], "1-5": ["1", "collective MPI_Bcast world 0-5 0"]}
    )


@pytest.mark.parametrize("transport", ["openmpi4", "mpich5"])
@run_in_pid_namespace
def test_mpi4py(transport, session, tmp_path):
    is_debian = transport == "openmpi4"
    python = Path(sys.executable) if is_debian else get_conda_prefix("mpich=5", "mpi4py") / "bin/python"
    script = "from mpi4py.MPI import COMM_WORLD as world\n"
    script += "if world.rank == 0: world.recv(source=2, tag=32)\n"
    script += "if world.rank == 1: world.Recv(bytearray(6), source=2, tag=33)\nworld.Barrier()"
    start_job(tmp_path, transport, python, "-c", script)
    expected = {
        # `recv` first probes, for which MPICH has no request, and mpi4py has no debug information.
        "0": ["1", "receive world 0-5 +2 32 0" if is_debian else "receive unknown unknown unknown 0"],
        "1": ["1", "receive world 0-5 +1 33 6"],
        "2-5": ["1", "collective MPI_Barrier world 0-5"],
    }
    wait_for_classes(session, expected)


@run_in_pid_namespace
def test_torch_process_groups(session):
    torchrun = get_conda_prefix(*PYTORCH_SPECS) / "bin/torchrun"
    command = [
        torchrun,
        "--standalone",
        "--local-addr=127.0.0.1",
        "--nproc-per-node=4",
        PROGRAMS / "torch_groups.py",
    ]
    subprocess.Popen(command, env=os.environ | {"GLOO_SOCKET_IFNAME": "lo"})
    expected = {
        "0,2": ["unknown", "collective all_reduce world 0-3 4"],
        "1": ["unknown", "collective broadcast @1 1,3 3 1"],
        "3": ["unknown", "receive world 0-3 -1 9 unknown"],
    }
    text = wait_for_classes(session, expected)["1"]
    assert "total_collective_count: 4\n" in text
    counters = re.findall(r"process_group: Gloo\n  member_count: (.*)\n  member_stride: (.*)\n.*: (.*)", text)
    assert counters == [("4", "1", "3"), ("2", "2", "1")]


@run_in_pid_namespace
def test_process_without_a_library(session):
    with run_target(sys.executable, "-c", "import signal; print(flush=True); signal.pause()", job="job"):
        assert "no known communication library" in wait_for_classes(session, {"0": ["unknown"]})["0"]


def test_simulated_operations_follow_the_stack(session, tmp_path):
    operations = [{"kind": "send", "peer": 7, "tag": 4, "bytes": 8}, {"kind": "receive", "peer": "any"}]
    broadcast = {"kind": "collective", "call": "MPI_Bcast", "root": 3}
    stacks = [
        {"ranks": "0-4", "frames": ["main", "MPI_Waitall"], "operations": operations},
        {"ranks": "5", "frames": ["main", "MPI_Bcast"], "operations": [broadcast]},
        {"ranks": "6", "frames": ["main"], "operations": []},
        {"ranks": "7", "frames": ["main", "MPI_Recv"]},
    ]
    job = {"name": "job", "rank_count": 8, "placement": "block", "stacks": stacks}
    (tmp_path / "workload.json").write_text(json.dumps({"node_count": 2, "jobs": [job]}))
    session.start("--workload", tmp_path / "workload.json", mount=False)
    session.run("write", "jobs/job/@all/ctl", "step")
    classes = session.run_json("read", "jobs/job/@all:format=json/communication")["result"]
    assert {entry["members"]: summarize(entry["content"]) for entry in classes} == {
        "0-3,7": ["2", "receive world 0-7 any 0 0", "send world 0-7 -1 4 8"],
        "4": ["1", "collective MPI_Bcast world 0-7 3"],
        "5": ["0"],
        "6": ["unknown"],
    }


def test_simulated_lagging_rank_gives_its_host(session, tmp_path):
    def make_stack(ranks, host_count, cross_count):
        groups = [
            {"member_count": 4, "collective_count": host_count},
            {"member_count": 8, "member_stride": 4, "collective_count": cross_count},
        ]
        return {"ranks": ranks, "frames": ["main", "cudaStreamSynchronize"], "process_groups": groups}

    stacks = [make_stack("13", 17, 9), make_stack("12,14-15", 18, 9), make_stack("others", 20, 10)]
    job = {"name": "job", "rank_count": 32, "placement": "block", "stacks": stacks}
    (tmp_path / "workload.json").write_text(json.dumps({"node_count": 8, "jobs": [job]}))
    session.start("--workload", tmp_path / "workload.json", mount=False)
    diagnosis = session.run_json("diagnose", "--samples", "2", "--format", "json")["diagnosis"]
    assert (diagnosis["verdict"], diagnosis["suspect_members"], diagnosis["hosts"]) == (
        "stalled",
        "13",
        "sim3",
    )
