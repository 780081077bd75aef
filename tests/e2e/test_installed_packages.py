"""A user without root examines a real MPI job with each package, after a normal installation."""

import json
import os
import platform
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from tgfs_testing import SOURCE_DIRECTORY, SimulatedCluster, generate_workload, wait_until
from tgfs_testing.mpi import MPI_ENVIRONMENT
from tgfs_testing.packages import (
    SYSTEM_ENVIRONMENT,
    build_package,
    get_glibc_sysroot,
    install_tarball,
    run_command,
)
from tgfs_testing.processes import run_in_pid_namespace

NOBODY = 65534
CLIENT_SCRIPT = """
import json, os, tgfs
with tgfs.Session() as session:
    [job] = session.list_directory("jobs").names
    with session.open(f"jobs/{job}/@all/ctl", os.O_RDWR) as control:
        control.write("stop")
        states = session.read(f"jobs/{job}/@all/status", field="state")
        stacks = session.read(f"jobs/{job}/@all/stack", cut="MPI_")
        control.write("resume")
entries = [*states.classes, *stacks.classes]
print(json.dumps({str(entry.members): entry.text.split()[-1] for entry in entries}))
"""


class User:
    """A user without root. `environment` has no path into the source tree."""

    def __init__(self, home):
        self.home = home
        self.environment = SYSTEM_ENVIRONMENT | MPI_ENVIRONMENT | {"HOME": str(home), "TMPDIR": str(home)}
        self.environment |= {
            "TGFS_SESSION": f"{home}/session",
            "OMPI_MCA_btl_vader_backing_directory": str(home),
        }

    def start(self, *command):
        identity = {"user": NOBODY, "group": NOBODY, "extra_groups": []}
        return subprocess.Popen(
            command, cwd=self.home, env=self.environment, stdout=subprocess.PIPE, text=True, **identity
        )

    def run(self, *command, check=True):
        process = self.start(*command)
        output = process.communicate()[0]
        assert not check or process.returncode == 0, f"{command}: {output}"
        return output

    def prepend_path(self, directory):
        self.environment["PATH"] = f"{directory}:{self.environment['PATH']}"


@pytest.fixture
def user():
    if os.geteuid() != 0:
        pytest.skip("changing the user needs root")
    with tempfile.TemporaryDirectory(prefix="tgfs-user-") as home:  # Only its owner can enter tmp_path.
        os.chown(home, NOBODY, NOBODY)
        yield User(Path(home))


def check_main_job(user):
    """The job's processes end with the PID namespace."""
    shutil.copy(SOURCE_DIRECTORY / "examples/ring.c", user.home)
    user.run("mpicc.openmpi", "-g", "-O2", "-o", "ring", "ring.c")
    assert user.start("mpirun.openmpi", "-n", "4", "./ring").stdout.readline()

    def is_hang_shown():
        output = user.run("tgfs", "stacks", "--lines", check=False)
        expected_texts = ["4 ranks in 3 classes", "ring.c:42  [1 rank: 1]", "PMPI_Barrier  [1 rank: 3]"]
        return all(text in output for text in [*expected_texts, "PMPI_Waitall  [2 ranks: 0,2]"])

    wait_until(is_hang_shown, "the stacks of the hung ring")
    user.run("tgfs", "up")
    assert json.loads(user.run("python3", "-c", CLIENT_SCRIPT)) == {
        "0-3": "stopped",
        "0,2": "PMPI_Waitall",
        "1": "exchange_halo",
        "3": "PMPI_Barrier",
    }
    user.run("tgfs", "down")


def install_with_pip(user, requirement):
    user.run("python3", "-m", "venv", "venv")
    # A build takes every core, while concurrent tests depend on timeouts.
    user.run(
        "nice", "-n19", "venv/bin/pip", "install", "--no-index", "--disable-pip-version-check", requirement
    )
    user.prepend_path(user.home / "venv/bin")
    # The module finds the C library without the programs.
    script = "import tgfs; print(tgfs.NameSet([1, 2, 3]))"
    assert user.run("env", "PATH=/usr/bin", "venv/bin/python", "-c", script) == "1-3\n"


def overlay_system_directories(directory):
    """Keep changes to the system inside this mount namespace."""
    run_command("mount", "-t", "tmpfs", "tmpfs", directory)
    for name in ["usr", "etc", "var"]:
        upper, work = directory / name, directory / f"{name}-work"
        upper.mkdir()
        work.mkdir()
        options = f"lowerdir=/{name},upperdir={upper},workdir={work}"
        if subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", f"/{name}"]).returncode != 0:
            pytest.skip("overlay mounts are not available")


@run_in_pid_namespace
def test_tarball_and_its_module_file(user):
    tarball = build_package("tar.gz", user.home)
    user.run("tar", "-xf", tarball)
    prefix = user.home / tarball.name.removesuffix(".tar.gz")
    user.run("mkdir", "modules")
    user.run("ln", "-s", prefix / "share/modulefiles/tgfs", "modules/tgfs")
    script = "source /usr/share/modules/init/bash && module use modules && module load tgfs && env -0"
    user.environment = dict(line.split("=", 1) for line in user.run("bash", "-c", script).split("\0")[:-1])
    assert user.run("which", "tgfs") == f"{prefix}/bin/tgfs\n"
    check_main_job(user)


@run_in_pid_namespace
def test_wheel(user):
    wheel = build_package("whl", user.home)
    if get_glibc_sysroot():
        assert wheel.name.endswith(f"-py3-none-manylinux_2_28_{platform.machine()}.whl")
    user.run("python3", "-m", "wheel", "unpack", wheel)  # Verifies the digests in RECORD.
    install_with_pip(user, wheel)
    check_main_job(user)
    user.run("pip", "uninstall", "--yes", "tgfs")
    assert [path for path in (user.home / "venv").rglob("*tgfs*") if path.is_file()] == []


@pytest.mark.timeout(3600)  # It compiles tgfs, in 25 minutes of CPU time.
@run_in_pid_namespace
def test_git_url(user):
    ignored_names = shutil.ignore_patterns(
        ".git", "build", "build-*", "dist", "mnt", "*_cache", "__pycache__"
    )
    repository = shutil.copytree(SOURCE_DIRECTORY, user.home / "repository", ignore=ignored_names)
    run_command("chown", "-R", NOBODY, repository)
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in [["init", "--quiet"], ["add", "."], ["commit", "--quiet", "--message=Test"]]:
        user.run(*git, *arguments)
    user.environment["CMAKE_BUILD_TYPE"] = "None"  # Compiles faster, without optimization.
    install_with_pip(user, f"git+file://{repository}")
    shutil.rmtree(repository)
    check_main_job(user)


@run_in_pid_namespace
def test_debian_package(user, tmp_path):
    package = build_package("deb", user.home)
    overlay_system_directories(tmp_path)
    run_command("dpkg", "--install", package)
    assert "libtgfs.so.0" in run_command("ldconfig", "--print-cache")
    check_main_job(user)


@run_in_pid_namespace
def test_rpm_package(user, tmp_path):
    package = build_package("rpm", user.home)
    overlay_system_directories(tmp_path)
    rpm = ["rpm", "--dbpath", tmp_path / "database"]
    assert "glibc >= 2." in run_command(*rpm, "--query", "--requires", package)
    run_command(*rpm, "--install", "--nodeps", package)  # Debian's glibc is not in RPM's database.
    assert "libtgfs.so.0" in run_command("ldconfig", "--print-cache")
    user.environment["PYTHONPATH"] = "/usr/lib/python3/dist-packages"
    check_main_job(user)


@pytest.mark.usefixtures("require_fuse")
@run_in_pid_namespace
def test_main_job_runs_under_glibc_2_28(user, register_session):
    if not (sysroot := get_glibc_sysroot()):
        pytest.skip("the programs were not linked against glibc 2.28, which needs micromamba")
    library_directory = shutil.copytree(sysroot / "lib64", user.home / "glibc")
    [loader] = library_directory.glob("ld-linux*")
    prefix = install_tarball(user.home)
    client = prefix / "bin/read_group"
    link_options = [f"--sysroot={sysroot}", f"-B{sysroot}/usr/lib64", f"-Wl,-rpath-link,{library_directory}"]
    source = SOURCE_DIRECTORY / "tests/e2e/installed_client/read_group.c"
    run_command("cc", source, f"-I{prefix}/include", f"-L{prefix}/lib", "-ltgfs", *link_options, "-o", client)
    for program in prefix.glob("bin/*"):
        run_command("patchelf", "--force-rpath", "--set-rpath", f"{library_directory}:{prefix}/lib", program)
        run_command("patchelf", "--set-interpreter", loader, program)

    user.prepend_path(prefix / "bin")
    user.environment["PYTHONPATH"] = str(prefix / "lib/python3/dist-packages")
    check_main_job(user)

    cluster = register_session(SimulatedCluster(generate_workload(), prefix / "bin/tgfs"))
    cluster.start_workload("--fan-out", 4)
    for daemon in cluster.get_topology().values():
        assert f"{library_directory}/libc.so.6" in Path(f"/proc/{daemon.pid}/maps").read_text()
    cluster.model.check_stacks(cluster.read_job_file("stack"))
    output = run_command(client, cluster.get_job_path("stack"), **cluster.environment)
    cluster.model.check_stacks(json.loads(output))
