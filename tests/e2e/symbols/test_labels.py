"""Functions are told apart by their content, and what depends on a failed lookup is undecided."""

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

ID = " #[0-9a-f]{8}"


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
    labels = [
        hosts.session.run("read", f"jobs/solver/{rank}/stack").stdout.splitlines()[-2] for rank in (0, 2)
    ]
    assert all(re.fullmatch(rf"\[solver\+0x\w+]{ID}", label) for label in labels)
    assert labels[0] != labels[1]
    assert labels[0].split()[0] == labels[1].split()[0]
    classes = hosts.read_classes()
    assert [classes["0"][-1], classes["2-3"][-1]] == labels
    result = read_result(hosts, r":where=stack~^\[solver.0x\w+\]$")
    assert result["members"]["ok"] == "0-3"
    assert all(label in json.dumps(result["result"]) for label in labels)


def test_static_functions_with_one_name_are_told_apart_where_their_callers_are_equal(hosts, tmp_path):
    script = """for index in 0 1; do
          echo "static void helper(void) { pause(); } void (*helper$index)(void) = helper;" > $index.c
        done
        echo 'char* getenv(); extern void (*helper0)(void), (*helper1)(void);
          int main(void) { (*getenv("HOST") & 1 ? helper1 : helper0)(); }' > main.c
        gcc -w -g -o solver main.c 0.c 1.c"""
    hosts.start_hosts([build_solver(tmp_path, script)] * 2, variables={"HOST": "{host}"})
    assert hosts.session.run("read", "jobs/solver/2/stack").stdout.endswith("\nmain\nhelper\npause\n")
    classes = hosts.read_classes()
    first_label, second_label = classes["0-1"][-1], classes["2-3"][-1]
    assert first_label != second_label
    assert all(re.fullmatch(f"helper{ID}", label) for label in (first_label, second_label))

    def read_innermost_frames(options):
        result = read_result(hosts, options)["result"]
        return {entry["members"]: entry["content"].splitlines()[-1] for entry in result}

    assert read_innermost_frames(":cut=^helper$") == {"0-1": first_label, "2-3": second_label}
    assert read_innermost_frames(":cut=^helper$:function_ids=none") == {"0-3": "helper"}
    assert read_innermost_frames(f":where=stack~{second_label}:cut=helper") == {"2-3": "helper"}
    assert read_innermost_frames(f":where=stack~{second_label}:cut=helper:function_ids=all") == {
        "2-3": second_label
    }
    # A pattern matches neither the digits of an ID nor the header that marks a stack with IDs.
    assert read_innermost_frames(f":cut={first_label[-8:]}|tgfs") == {"0-1": "pause", "2-3": "pause"}
    assert read_innermost_frames(":cut=.") == {"0-3": "_start"}
    tree = hosts.session.run("read", "jobs/solver/@all:filter=tree:format=folded/stack").stdout
    assert f";main;{second_label};pause 2\n" in tree
    assert hosts.read_classes("--lines")["2-3"][-1] == f"{second_label} at 1.c:1"
    assert hosts.read_classes("--by-name") == {"0-3": ["main", "helper"]}


PROGRAM = """echo "int $DATA; void $NAME(void) { $DATA++; pause(); } int main(void) { $NAME(); }" > $DATA.c
    gcc -w -Wl,--build-id $OPTIONS -o solver $DATA.c"""
LIBRARY = """seq -f "void ${DATA}_%g(void) {}" 200 > model.c
    echo "static void $NAME(void) { pause(); } void (*run_model)(void) = $NAME;" >> model.c
    echo 'extern void (*run_model)(void); int main(void) { run_model(); }' > main.c
    gcc -w -g$DEBUG -shared -fPIC -Wl,--build-id -o $FILE model.c"""
LINK = "gcc -o solver main.c -L. -l:$FILE -Wl,-rpath,'$ORIGIN'"
# The commands of two builds, the second one's variables, and the label of the function that it waits in.
BUILD_PAIRS = {
    "copies": (PROGRAM, "", "solve"),
    "copies without build IDs": (f"{PROGRAM} -Wl,--build-id=none", "", "solve"),
    "copies of a library": (f"{LIBRARY}; {LINK}", "FILE=libcopy.so", "solve"),
    "programs": (PROGRAM, "DATA=ice_thickness OPTIONS=-Og", f"solve{ID}"),
    "static programs": (f"{PROGRAM} -static", "DATA=ice_thickness OPTIONS=-Og", f"solve{ID}"),
    "libraries with equal file and source names": (f"{LIBRARY}; {LINK}", "DATA=ice", f"solve{ID}"),
    "renamed in a program": (PROGRAM, "NAME=other", "other"),
    "renamed in a library": (f"{LIBRARY}; {LINK}", "NAME=other", "other"),
    "renamed in a library with another name": (f"{LIBRARY}; {LINK}", "NAME=other FILE=libother.so", "other"),
    "renamed by objcopy": (
        f"DEBUG=2; {LIBRARY}; objcopy --redefine-sym solve=$NEW $FILE; {LINK}",
        "NEW=other",
        "other",
    ),
}


def build_variant(directory, script, variables=""):
    defaults = "NAME=solve NEW=solve DATA=sea FILE=libmodel.so DEBUG=0 OPTIONS="
    return build_solver(directory, f"{defaults}; {variables}\n{script}")


@pytest.mark.parametrize(("script", "variables", "label"), BUILD_PAIRS.values(), ids=BUILD_PAIRS)
def test_two_builds(hosts, tmp_path, script, variables, label):
    hosts.start_hosts(
        [build_variant(tmp_path / "0", script), build_variant(tmp_path / "1", script, variables)]
    )
    hosts.session.run("read", "jobs/solver/0/stack")
    classes = hosts.read_classes("--timeout", "60s")
    assert hosts.last_process.returncode == 0
    if label == "solve":
        assert classes == {"0-3": ["main", "solve"]}
        return
    assert sorted(classes) == ["0-1", "2-3"]
    assert all(
        re.fullmatch(f"main;{pattern}", ";".join(classes[ranks]))
        for ranks, pattern in (("0-1", f"solve({ID})?"), ("2-3", label))
    )
    assert len(hosts.read_classes("--by-name")) == (2 if label == "other" else 1)


def test_each_of_many_programs_with_one_build_id_has_its_own_names(hosts, tmp_path):
    for rank in range(8):
        build_variant(tmp_path / str(rank), PROGRAM, f"NAME=solve_{rank}")
    hosts.start_hosts([f"{tmp_path}/$rank/solver"] * 4)
    assert hosts.read_classes("--timeout", "60s") == {
        str(rank): ["main", f"solve_{rank}"] for rank in range(8)
    }


def test_unreadable_library_is_undecided_until_an_intact_copy_is_read(hosts, tmp_path):
    damaged = build_solver(tmp_path / "0", COMPILE_LIBRARY)
    intact = shutil.copytree(damaged.parent, tmp_path / "1") / "solver"
    # Unlike a deleted file, a file without its section table is unreadable for root too.
    subprocess.run(["truncate", "--size=-1024", damaged.with_name("libsolver.so")], check=True)
    hosts.start_hosts([damaged, intact])

    first_read = hosts.session.run("read", "jobs/solver/@0-1/stack")
    assert first_read.returncode == 3
    assert re.search(rf"run_solver\n +\[libsolver.so\+0x\w+]{ID}\n", first_read.stdout)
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
@pytest.mark.parametrize("build_id", ["none", "0x0123456789abcdef"])
def test_reloaded_library_has_its_new_names(hosts, tmp_path, copy_command, build_id):
    script = f"""for name in ocean cloud; do
          echo "static void $name(int size) {{ pause(); }}
            void run_kernel(void) {{ $name($((size += 1))); }}" > kernel.c
          gcc -w -shared -fPIC -Wl,--build-id={build_id} -o $name.so kernel.c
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
