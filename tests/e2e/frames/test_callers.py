"""Every caller is right, or follows from a marked guess, whatever the compiler has emitted."""

import contextlib
import os
import platform
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from tgfs_testing import wait_until
from tgfs_testing.processes import run_in_pid_namespace, run_target

SOURCE = Path(__file__).with_name("callers.c")
MARK = "[inferred callers]"
IS_AARCH64 = platform.machine() == "aarch64"
BRANCH_PROTECTION = "-mbranch-protection=standard" if IS_AARCH64 else "-fcf-protection"
# On aarch64, `pause` saves the frame pointer of its caller.
ARRAY_MARK = [] if IS_AARCH64 else [MARK]
# The frames after `main` and `run_mode`.
EXPECTED_FRAMES = {
    "plain": ["wait_for_input", "pause"],
    "switch": ["pass_stack_arguments", "use_switch", "pause"],
    "large": ["use_large_frame", "pause"],
    "aligned": ["use_aligned_frame", "pause"],
    "alloca": [*ARRAY_MARK, "use_alloca", "pause"],
    "indirect-alloca": [*ARRAY_MARK, "use_alloca", "pause"],
    "arrays": ["recurse_with_arrays", "recurse_with_arrays", *ARRAY_MARK, "recurse_with_arrays", "pause"],
    "assembly": ["spin_without_rules"],
    "indirect-assembly": [MARK, "spin_without_rules"],
    "returning-assembly": ["poll_without_rules"],
    "generated": ["call_generated_code", MARK, "[anonymous]"],
    "null": ["[invalid address]", "[signal frame]", "handle_fault", "wait_for_input", "pause"],
    "stacks": [
        *["call_on_stack", "switch_to_high_stack", "call_on_stack"],
        *["wait_with_frame_pointer", "wait_for_input", "pause"],
    ],
    "leaf": ["read_in_leaf", "syscall"],
    "indirect-leaf": ["[unknown function]", MARK, "syscall"] if IS_AARCH64 else ["read_in_leaf", "syscall"],
    "resumable-leaf": ["wait_in_leaf", "syscall"],
    "leaf-handler": ["fault_in_leaf", "[signal frame]", "spin_in_handler"],
    "remap": ["wait_for_input", "pause"],
}
LIBRARY_SOURCE = """
#include <unistd.h>
__attribute__((noinline)) void NAME(void) { char byte; while (read(0, &byte, 1) < 0); }
__attribute__((visibility("default"))) void run_library(void) { NAME(); }
"""


def compile_program(directory, command="gcc -O0"):
    subprocess.run([*command.split(), "-w", "-o", directory / "program", SOURCE], check=True)
    return directory / "program"


def compile_library(path, function_name, *options):
    command = ["gcc", "-shared", "-fPIC", f"-DNAME={function_name}", *options, "-o", path, "-x", "c", "-"]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    return path


def read_lines(session, process, name="stack"):
    node = session.get_daemons("node")[0].name
    return session.run("read", f"nodes/{node}/proc/{process.pid}/{name}").stdout.splitlines()


def wait_for_frames(session, process, last_frames):
    """Return the stack once it ends with `last_frames`, without function IDs and suffixes of clones."""

    def read_if_ready():
        frames = [
            re.sub(r"\.(constprop|isra)\.\d+|^__libc_(?=pause)| #[0-9a-f]{8}$", "", f)
            for f in read_lines(session, process)
        ]
        return frames if frames[-len(last_frames) :] == last_frames else None

    return wait_until(read_if_ready, f"the frames {last_frames}")


def wait_until_reading_input(process):
    call = "63 0x0 " if IS_AARCH64 else "0 0x0 "
    wait_until(lambda: Path(f"/proc/{process.pid}/syscall").read_text().startswith(call), "the read")


def get_inner_frames(frames):
    assert frames[0] == "_start", frames
    return frames[frames.index("main") :]


@pytest.mark.parametrize(
    "command",
    [
        "gcc -O0",
        "gcc -O2",
        f"gcc -O2 -fno-omit-frame-pointer -fstack-clash-protection {BRANCH_PROTECTION}",
        "gcc -O2 -fno-omit-frame-pointer -fno-plt -no-pie -Wl,--build-id=none",
        "gcc -O1 -fno-omit-frame-pointer -static -Wl,--eh-frame-hdr",
        "clang -O0",
        f"clang -O2 -fno-omit-frame-pointer {BRANCH_PROTECTION}",
    ],
)
def test_callers(session, tmp_path, command):
    session.start(mount=False)
    program = compile_program(tmp_path, command)
    actual = {}
    for mode, expected in EXPECTED_FRAMES.items():
        with run_target(program, mode) as process:
            actual[mode] = get_inner_frames(wait_for_frames(session, process, expected[-1:]))
    expected_frames = dict(EXPECTED_FRAMES)
    if IS_AARCH64 and "-fno-plt" in command:  # The call of `syscall` goes through a register.
        expected_frames["leaf"] = ["read_in_leaf", MARK, "syscall"]
    assert actual == {mode: ["main", "run_mode", *frames] for mode, frames in expected_frames.items()}


@pytest.mark.parametrize(
    "options",
    ["-g -fno-asynchronous-unwind-tables", "-Wl,--no-eh-frame-hdr", "-static"],
    ids=["debug_frame", "no_header", "static"],
)
def test_rules_come_from_the_file_if_memory_lacks_them(session, tmp_path, options):
    session.start(mount=False)
    with run_target(compile_program(tmp_path, f"gcc -O2 {options}"), "switch") as process:
        frames = wait_for_frames(session, process, ["pause"])
    assert get_inner_frames(frames) == ["main", "run_mode", *EXPECTED_FRAMES["switch"]]
    assert MARK not in frames


def test_callers_are_proven_without_any_rules(session, tmp_path):
    session.start(mount=False)
    with run_target(compile_program(tmp_path, "gcc -O1 -fno-asynchronous-unwind-tables"), "large") as process:
        frames = wait_for_frames(session, process, ["pause"])
    assert get_inner_frames(frames) == ["main", "run_mode", "use_large_frame", "pause"]
    assert MARK not in frames


def test_callers_are_found_beyond_an_array_of_40_megabytes(session, tmp_path):
    session.start(mount=False)
    with run_target("prlimit", f"--stack={64 << 20}", compile_program(tmp_path), "huge") as process:
        frames = wait_for_frames(session, process, ["pause"])
    assert get_inner_frames(frames) == ["main", "run_mode", *ARRAY_MARK, "fill_huge_array", "pause"]


def test_coroutine_has_no_callers_from_the_enclosing_stack(session, tmp_path):
    session.start(mount=False)
    with run_target(compile_program(tmp_path), "coroutine") as process:
        entry = "__startcontext" if IS_AARCH64 else "__start_context"
        assert wait_for_frames(session, process, ["pause"]) == [entry, "wait_for_input", "pause"]


def test_unnamed_function_has_the_offset_of_its_start(session, tmp_path):
    session.start(mount=False)
    program = compile_program(tmp_path, "gcc -O2")
    symbols = subprocess.check_output(["nm", program], text=True)
    addresses = {name: int(address, 16) for address, name in re.findall(r"(\w+) [Tt] (\w+)", symbols)}
    subprocess.run(["strip", program], check=True)
    for mode, name, tail in [("plain", "wait_for_input", ["pause"]), ("assembly", "spin_without_rules", [])]:
        with run_target(program, mode) as process:
            expected = [f"[program+{addresses[name]:#x}]", *tail]
            frames = wait_for_frames(session, process, expected)
            assert frames[-len(expected) - 1] == f"[program+{addresses['run_mode']:#x}]"


@pytest.mark.parametrize("build_id", ["sha1", "none"])
def test_library_that_takes_the_address_of_another_has_its_own_frames(session, tmp_path, build_id):
    session.start(mount=False)
    names = ["read_mesh", "read_grid"]
    # On aarch64, the code of a call through the PLT would depend on the name.
    link_options = f"-Wl,--build-id={build_id},-Bsymbolic-functions"
    paths = [compile_library(tmp_path / f"{name}.so", name, link_options) for name in names]
    with run_target(compile_program(tmp_path), "libraries", *paths) as process:
        for name in names:
            wait_for_frames(session, process, ["load_libraries", "run_library", name, "read"])
            loaded_paths = {Path(line.split()[0]) for line in read_lines(session, process, "maps")}
            assert loaded_paths & set(paths) == {tmp_path / f"{name}.so"}
            process.stdin.write(b"\n")


@pytest.mark.parametrize("change", ["delete", "replace"])
def test_deleted_library_is_unwound_and_never_named_from_its_replacement(session, tmp_path, change):
    session.start(mount=False)
    library = compile_library(tmp_path / "library.so", "read_mesh")
    with run_target(compile_program(tmp_path), "libraries", library) as process:
        wait_until(lambda: "library.so" in Path(f"/proc/{process.pid}/maps").read_text(), "dlopen")
        library.unlink()
        if change == "replace":
            compile_library(library, "read_grid")
        frames = wait_for_frames(session, process, ["read"])
    assert get_inner_frames(frames) == [
        "main",
        "run_mode",
        "load_libraries",
        "run_library",
        "read_mesh",
        "read",
    ]


@run_in_pid_namespace
def test_stack_survives_rules_on_a_hung_file_system(session, tmp_path):
    session.start(mount=False)
    storage, remote = tmp_path / "storage", tmp_path / "remote"
    storage.mkdir()
    remote.mkdir()
    # The constant keeps `.eh_frame` away from the pages that the loader touches.
    padding = tmp_path / "padding.s"
    padding.write_text('.section .rodata\n.zero 1 << 22\n.section .gcc_except_table, "a"\n.zero 1 << 22\n')
    compile_library(storage / "library.so", "read_mesh", "-Wl,-z,noexecstack", padding)
    with subprocess.Popen(["bindfs", "-f", storage, remote]) as server:
        wait_until(remote.is_mount, "the mount")
        with run_target(compile_program(tmp_path), "libraries", remote / "library.so") as process:
            wait_until_reading_input(process)
            os.kill(server.pid, signal.SIGSTOP)
            try:
                frames = read_lines(session, process)
            finally:
                os.kill(server.pid, signal.SIGCONT)
            assert frames[-1] == "read"
            assert [frame.partition("+")[0] for frame in frames[-3:-1]] == ["[library.so"] * 2
            assert get_inner_frames(frames)[:3] == ["main", "run_mode", "load_libraries"]
            wait_for_frames(session, process, ["load_libraries", "run_library", "read_mesh", "read"])
        server.terminate()


def test_files_are_found_after_execve_of_the_same_program(session):
    session.start(mount=False)
    script = "import os, sys; print(flush=True); input(); os.execv(sys.executable, sys.orig_argv)"
    with run_target("/usr/bin/python3", "-c", script) as process:
        contents = []
        for name in ["maps", "maps", "stack", "stack"]:
            wait_until_reading_input(process)
            contents.append(read_lines(session, process, name))
            process.stdin.write(b"\n")
            process.stdout.readline()
    assert contents[0] == contents[1]
    assert "<module>" in contents[2] and "<module>" in contents[3]


def test_library_is_found_under_a_chroot(session, tmp_path):
    session.start(mount=False)
    program = compile_program(tmp_path)
    compile_library(tmp_path / "library.so", "read_mesh", "-fvisibility=hidden", "-Wl,--build-id=none")
    for path in re.findall(r"/\S+", subprocess.check_output(["ldd", program], text=True)):
        (tmp_path / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, tmp_path / path[1:])
    with run_target(
        "unshare", "-Ur", f"--root={tmp_path}", "/program", "libraries", "/library.so"
    ) as process:
        frames = wait_for_frames(session, process, ["read"])
    assert get_inner_frames(frames)[-3:] == ["run_library", "read_mesh", "read"]


def test_maps_differs_only_for_another_library_version(session, tmp_path):
    session.start(mount=False)
    program, library = compile_program(tmp_path), tmp_path / "library.so"
    with contextlib.ExitStack() as processes:
        contents = []
        for build_id in ["0xaa11", "0xaa11", "0xbb22"]:
            shutil.move(
                compile_library(tmp_path / "new.so", "read_mesh", f"-Wl,--build-id={build_id}"), library
            )
            process = processes.enter_context(run_target(program, "libraries", library))
            wait_for_frames(session, process, ["read_mesh", "read"])
            contents.append(read_lines(session, process, "maps"))
    assert contents[0] == contents[1] == sorted(contents[0])
    assert set(contents[0]) ^ set(contents[2]) == {f"{library} aa11", f"{library} bb22"}
    names = {Path(line.split()[0]).name for line in contents[0]}
    loader = "ld-linux-aarch64.so.1" if IS_AARCH64 else "ld-linux-x86-64.so.2"
    assert names == {"program", "library.so", "libc.so.6", loader}


def test_maps_is_partial_if_the_headers_of_a_file_are_unreadable(session, tmp_path):
    session.start(mount=False)
    library = compile_library(tmp_path / "library.so", "read_mesh")
    script = f"""import mmap
file = open("{library}", "r+b")
code = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ | mmap.PROT_EXEC)
file.truncate(0)
print(flush=True)
input()"""
    with run_target("/usr/bin/python3", "-c", script) as process:
        result = session.run_json("read", f"nodes/@all:format=json/proc/{process.pid}/maps")
    assert result["status"] == "partial"
    assert f"{library} unreadable\n" in result["result"][0]["content"]
