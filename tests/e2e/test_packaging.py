"""Each kind of installation works outside the source tree, after it has been moved."""

import json
import re
import shlex
import shutil
import subprocess

import pytest

from tgfs_testing import BUILD_DIRECTORY, SOURCE_DIRECTORY, SimulatedCluster, generate_workload
from tgfs_testing.docs import list_links
from tgfs_testing.packages import (
    SYSTEM_ENVIRONMENT,
    build_package,
    get_glibc_sysroot,
    install_tarball,
    run_command,
)

CLIENT_DIRECTORY = SOURCE_DIRECTORY / "tests/e2e/installed_client"
PYTHON_CLIENT = "import sys, tgfs; sys.stdout.buffer.write(tgfs.Session().read_bytes(sys.argv[1]))"


def install_with_cmake(directory):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "prefix")
    return directory / "prefix"


def install_debian_package(directory):
    package = build_package("deb", directory)
    assert re.fullmatch(r"libc6 \([^)]*\)\n", run_command("dpkg-deb", "--field", package, "Depends"))
    run_command("dpkg-deb", "--extract", package, directory / "root")
    return directory / "root/usr"


def install_wheel(directory):
    run_command("python3", "-m", "venv", directory / "prefix")
    run_command(directory / "prefix/bin/pip", "install", "--no-index", build_package("whl", directory))
    return directory / "prefix"


def build_clients(prefix):
    """Return the commands of clients that use the CMake package, pkg-config and the Python package."""
    run_command(
        "cmake", "-S", CLIENT_DIRECTORY, "-B", "client", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}"
    )
    run_command("cmake", "--build", "client")
    [config_directory] = prefix.glob("**/pkgconfig")
    flags = shlex.split(
        run_command("pkg-config", "--cflags", "--libs", "tgfs", PKG_CONFIG_PATH=config_directory)
    )
    run_command("cc", CLIENT_DIRECTORY / "read_group.c", *flags, f"-Wl,-rpath,{config_directory.parent}")
    [module_path] = prefix.glob("**/tgfs/__init__.py")
    return [
        ["client/read_group"],
        ["./a.out"],
        ["env", f"PYTHONPATH={module_path.parents[1]}", "python3", "-c", PYTHON_CLIENT],
    ]


@pytest.mark.parametrize(
    "install", [install_with_cmake, install_tarball, install_debian_package, install_wheel]
)
def test_installed_copy_runs_the_main_job(install, tmp_path, monkeypatch, register_session, require_fuse):
    monkeypatch.chdir(tmp_path)
    prefix = install(tmp_path).rename(tmp_path / "moved")
    glibc_libraries = ("libc.so", "libdl.so", "libm.so", "libpthread.so", "librt.so", "ld-linux")
    for path in [*prefix.glob("bin/tgfs*"), *prefix.glob("**/libtgfs.so")]:
        dynamic_section = run_command("readelf", "--dynamic", path)
        assert "PATH" not in dynamic_section
        for library in re.findall(r"NEEDED.*\[(.*)\]", dynamic_section):
            assert library.startswith(glibc_libraries), path
        versions = re.findall(r"GLIBC_2\.(\d+)", run_command("readelf", "--version-info", path))
        assert max(map(int, versions)) <= (28 if get_glibc_sysroot() else 34), path
    cluster = register_session(SimulatedCluster(generate_workload(), prefix / "bin/tgfs"))
    cluster.environment["PATH"] = f"{prefix}/bin:{SYSTEM_ENVIRONMENT['PATH']}"
    cluster.start_workload("--fan-out", 4)
    cluster.model.check_accounting(cluster.open_job_file("ctl").write_command("step"))
    cluster.model.step()
    cluster.model.check_stacks(cluster.read_job_file("stack"))
    for command in build_clients(prefix):
        output = run_command(*command, cluster.get_job_path("stack"), **cluster.environment)
        cluster.model.check_stacks(json.loads(output))
    pages = list((prefix / "share/doc/tgfs").rglob("*.md"))
    assert len(pages) > 20
    assert [target for page in pages for target, _ in list_links(page) if not target.exists()] == []
    assert (prefix / "share/bash-completion/completions/tgfs").is_file()
    assert run_command("man", "--where", "tgfs", PATH=cluster.environment["PATH"]).startswith(str(prefix))


def test_wheel_in_a_target_directory_serves_c_and_python_clients(tmp_path, monkeypatch, register_session):
    """`pip install --target` discards a wheel's `lib/`, so clients use the library of the Python package."""
    monkeypatch.chdir(tmp_path)
    prefix = tmp_path / "target"
    run_command("python3", "-m", "venv", "venv")
    run_command("venv/bin/pip", "install", "--no-index", "--target", prefix, build_package("whl", tmp_path))
    cluster = register_session(SimulatedCluster(generate_workload(), prefix / "bin/tgfs"))
    cluster.start_workload(mount=False)
    flags = [f"-I{prefix}/include", prefix / "tgfs/libtgfs.so.0", f"-Wl,-rpath,{prefix}/tgfs"]
    run_command("cc", CLIENT_DIRECTORY / "read_group.c", *flags)
    for command in (["./a.out"], ["env", f"PYTHONPATH={prefix}", "python3", "-c", PYTHON_CLIENT]):
        output = run_command(*command, cluster.get_job_path("stack"), **cluster.environment)
        cluster.model.check_stacks(json.loads(output))


def test_make_dist_fails_without_micromamba(tmp_path):
    for program in ["bash", "dirname", "make", "nproc", "uname"]:
        (tmp_path / program).symlink_to(shutil.which(program))
    variables = {"PATH": str(tmp_path), "HOME": tmp_path, "TGFS_SKIP_SETUP": "1"}
    command = ["make", "-C", SOURCE_DIRECTORY, "dist", f"BUILD_DIRECTORY={tmp_path}/build"]
    process = subprocess.run(command, env=variables, capture_output=True, text=True)
    assert process.returncode != 0
    error, _ = process.stderr.splitlines()  # The other line is make's.
    assert "micromamba, which installs it, is not on PATH" in error


@pytest.mark.parametrize(("program", "expected_text"), [("tgfs", "tgfs sim start"), ("tgfsd", "--key-file")])
def test_man_page_renders_without_warnings(program, expected_text):
    command = ["man", "--warnings", "--local-file", BUILD_DIRECTORY / f"packaging/{program}.1"]
    process = subprocess.run(command, env=SYSTEM_ENVIRONMENT, capture_output=True, text=True, check=True)
    assert process.stderr == ""
    assert expected_text in process.stdout
    assert "--fan-out" in process.stdout


def test_bash_completes_commands_options_and_paths(start_cluster):
    cluster = start_cluster(mount=False)

    def complete_line(line):
        script = """source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
            _tgfs_complete tgfs "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[*]}" """
        completion_path = SOURCE_DIRECTORY / "packaging/completion.bash"
        return run_command(
            "bash", "-c", script, completion_path, *line.split(" "), **cluster.environment
        ).split()

    assert complete_line("tgfs topo") == ["topology"]
    assert complete_line("tgfs sim sta") == ["start"]
    assert complete_line("tgfs up --simulate 4 --fan") == ["--fan-out"]
    assert complete_line("tgfs read jo") == ["jobs"]
    assert complete_line("tgfs read jobs/") == ["jobs/sim", "jobs/@all"]
