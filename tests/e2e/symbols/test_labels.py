"""A function has one label, no other function has it, and what depends on a failed lookup is undecided."""

import json
import re
import shutil
import signal
import subprocess

import pytest
from solver_hosts import COMPILE, LINK_DEBUG_FILE, NAMED_CLASSES, build_solver

from tgfs_testing import wait_until
from tgfs_testing.session import CommandError

# Builds `solver` from a library with all its code.
COMPILE_LIBRARY = """gcc -O2 -g -shared -fPIC -Dmain=run_solver -o libsolver.so solver.c
    echo 'int run_solver(void); int main(void) { return run_solver() + 1; }' > main.c
    gcc -o solver main.c -L. -lsolver -Wl,-rpath,'$ORIGIN'"""


def read_result(hosts, options=""):
    return json.loads(hosts.session.run("read", f"jobs/solver/@all:format=json{options}/stack").stdout)


@pytest.mark.parametrize("build_id", ["sha1", "none"])
def test_copies_of_a_stripped_file_with_two_names_form_the_same_classes(hosts, tmp_path, build_id):
    program = build_solver(tmp_path, f"{COMPILE} -s -Wl,--build-id={build_id}; cp solver renamed")
    hosts.start_hosts([program, tmp_path / "renamed", program])
    assert sorted(hosts.read_classes()) == sorted(NAMED_CLASSES)
    assert hosts.last_process.returncode == 0


@pytest.mark.parametrize("build_id", ["sha1", "none"])
def test_unnamed_functions_of_two_files_with_one_name_have_different_labels(hosts, tmp_path, build_id):
    compile_stripped = f"{COMPILE} -s -Wl,--build-id={build_id}"
    first = build_solver(tmp_path / "0", compile_stripped)
    second = build_solver(tmp_path / "1", f"sed -i 's/is_done = 1/is_done = 7/' solver.c; {compile_stripped}")
    hosts.start_hosts([first, second])
    classes = hosts.read_classes()
    plain_label, numbered_label = sorted([classes["0"][-1], classes["2-3"][-1]])
    assert re.fullmatch(r"\[solver\+0x\w+]", plain_label)
    assert numbered_label == f"{plain_label} #2"


def test_static_functions_with_one_name_have_different_labels_that_both_match_the_name(hosts, tmp_path):
    script = """gcc -O2 -c -Dmain=run_first -Dis_done=first_flag solver.c -o first.o
        gcc -O2 -c -Dmain=run_second solver.c -o second.o
        echo 'char* getenv();
          int main(void) { return *getenv("HOST") & 1 ? run_second() : run_first(); }' > main.c
        gcc -w -o solver main.c first.o second.o"""
    hosts.start_hosts([build_solver(tmp_path, script)] * 2, variables={"HOST": "{host}"})
    classes = hosts.read_classes()
    assert sorted([classes["0"][-1], classes["2-3"][-1]]) == ["wait_in_barrier", "wait_in_barrier #2"]
    result = read_result(hosts, ":where=stack~^wait_in_barrier$:cut=^wait_in_barrier$")
    assert result["members"]["ok"] == "0,2-3"
    assert "pause" not in json.dumps(result["result"])


def build_with_library(directory, library, source, options="-O2"):
    script = COMPILE_LIBRARY.replace("libsolver.so solver.c", f"{library} {source} {options}")
    return build_solver(directory, f"mv solver.c {source}; " + script.replace("-lsolver", f"-l:{library}"))


@pytest.mark.parametrize(
    ("library", "source", "is_same_function"),
    [
        ("libmodel.so.2", "ocean.c", True),
        ("libmodel.so.1", "cloud.c", False),
        ("libother.so", "ocean.c", False),
    ],
)
def test_equal_names_in_two_libraries(hosts, tmp_path, library, source, is_same_function):
    first = build_with_library(tmp_path / "0", "libmodel.so.1", "ocean.c")
    hosts.start_hosts([first, build_with_library(tmp_path / "1", library, source, "-O1")])
    stacks = sorted(frames for ranks, frames in hosts.read_classes().items() if ranks != "1")
    suffixes = [""] if is_same_function else ["", " #2"]
    assert stacks == [["main", f"run_solver{suffix}", f"wait_in_barrier{suffix}"] for suffix in suffixes]


@pytest.mark.parametrize("name", ["solver", "renamed"])
@pytest.mark.parametrize(("source", "class_count"), [("solver.c", 2), ("other.c", 3)])
def test_equal_names_in_two_programs(hosts, tmp_path, name, source, class_count):
    build_solver(tmp_path / "1", f"cp solver.c other.c; gcc -O1 -no-pie -o {name} {source}")
    hosts.start_hosts([build_solver(tmp_path / "0"), tmp_path / "1" / name])
    classes = hosts.read_classes()
    assert len(classes) == class_count
    assert all(frames[0] == "main" for frames in classes.values())


def test_unreadable_library_is_undecided_until_an_intact_copy_is_read(hosts, tmp_path):
    damaged = build_solver(tmp_path / "0", COMPILE_LIBRARY)
    intact = shutil.copytree(damaged.parent, tmp_path / "1") / "solver"
    # Unlike a deleted file, a file without its section table is unreadable for root too.
    subprocess.run(["truncate", "--size=-1024", damaged.with_name("libsolver.so")], check=True)
    hosts.start_hosts([damaged, intact])

    first_read = hosts.session.run("read", "jobs/solver/@0-1/stack")
    assert first_read.returncode == 3
    assert re.search(r"run_solver\n +\[libsolver.so\+0x\w+]\n", first_read.stdout)
    assert hosts.session.run("read", "jobs/solver/@0-1:filter=grep:pattern=lock/stack").returncode == 3
    with pytest.raises(CommandError, match="where= could not be evaluated"):
        hosts.session.run("write", "jobs/solver/@1:where=stack!~lock/ctl", "stop")
    assert all(rank.status() == "sleeping" for rank in hosts.find_processes(0, "solver"))

    assert "wait_in_barrier" in hosts.session.run("read", "jobs/solver/2/stack").stdout
    assert hosts.read_classes()["1"][-1] == "wait_for_lock"
    assert hosts.last_process.returncode == 0


@pytest.mark.usefixtures("require_fuse")
def test_undecided_single_file_on_the_mount_fails(session, tmp_path):
    program = build_solver(tmp_path, f"{COMPILE_LIBRARY}; truncate --size=-1024 libsolver.so")
    session.start()
    with subprocess.Popen([program], env={"PMI_RANK": "0"}) as process:
        try:
            directory = session.mount / f"nodes/{session.get_daemons('node')[0].name}/proc/{process.pid}"

            def read_file(name):
                result = subprocess.run(["cat", directory / name], capture_output=True, text=True)
                return result.returncode, result.stdout

            wait_until(lambda: read_file("stack")[1].endswith("pause\n"), "the frames")
            assert read_file("stack")[0] == read_file("variables")[0] == 1
            assert read_file("globals/is_done") == (1, "")
        finally:
            process.kill()


@pytest.mark.parametrize("rank_with_debug_file", [1, 4], ids=["same host", "other host"])
def test_debug_file_beside_one_copy_serves_ranks_that_were_read_before(hosts, tmp_path, rank_with_debug_file):
    program = build_solver(tmp_path, f"{COMPILE}; {LINK_DEBUG_FILE}; mkdir 0 1 2 3 4 5")
    for rank in range(6):
        shutil.copy(program, tmp_path / str(rank))
    shutil.move(tmp_path / "solver.debug", tmp_path / str(rank_with_debug_file))
    hosts.start_hosts([f"{tmp_path}/$rank/solver"] * 3)
    assert hosts.session.run("read", "jobs/solver/0/stack").returncode == 0
    classes = hosts.read_classes()
    assert classes == NAMED_CLASSES or hosts.last_process.returncode == 3
    assert hosts.read_classes() == NAMED_CLASSES
    assert hosts.last_process.returncode == 0


def test_debug_file_that_is_installed_during_the_session_is_used(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path, f"{COMPILE}; {LINK_DEBUG_FILE}; mv solver.debug hidden")] * 3)
    assert "main" not in hosts.read_classes()["1"]
    (tmp_path / "hidden").rename(tmp_path / "solver.debug")
    wait_until(lambda: hosts.read_classes() == NAMED_CLASSES, "the names from the debug file")


@pytest.mark.parametrize("copy_command", ["cp", "cp --remove-destination", "cp --preserve=timestamps"])
def test_reloaded_library_without_a_build_id_has_its_new_names(hosts, tmp_path, copy_command):
    script = f"""for name in ocean cloud; do
          echo "static void $name(int size) {{ pause(); }}
            void run_kernel(void) {{ $name($((size += 1))); }}" > kernel.c
          gcc -w -shared -fPIC -Wl,--build-id=none -o $name.so kernel.c
        done
        touch -r ocean.so cloud.so
        gcc -o solver '-DCOPY="{copy_command}"' {__file__.replace("test_labels.py", "reloader.c")}"""
    hosts.start_hosts([build_solver(tmp_path, script)], f"cd {tmp_path}")
    assert hosts.read_classes() == {"0-1": ["main", "run_kernel", "ocean"]}
    for rank in hosts.find_processes(0, "solver"):
        rank.send_signal(signal.SIGUSR1)
    wait_until(lambda: hosts.read_classes() == {"0-1": ["main", "run_kernel", "cloud"]}, "the new name")


def test_node_server_closes_the_executable_of_a_job_that_has_ended(hosts, tmp_path):
    program = build_solver(tmp_path)
    hosts.start_hosts([program])
    hosts.read_classes("--lines")
    node_server = hosts.find_processes(0, "tgfsd")[0]

    def is_open():
        return str(program) in [file.path for file in node_server.open_files()]

    assert is_open()
    for rank in hosts.find_processes(0, "solver"):
        rank.kill()
    wait_until(lambda: not is_open(), "the close of the executable")
