"""Names and lines from debug information in the forms in which it is shipped."""

import os
import random
import re
import subprocess

import pytest
from solver_hosts import COMPILE, LINK_DEBUG_FILE, STRIP, build_solver

from tgfs_testing import wait_until

SOURCE_CLASSES = {
    "0": ["main at solver.c:21", "wait_in_barrier at solver.c:11", "poll_flag at solver.c:8"],
    "1": ["main at solver.c:20", "wait_for_lock at solver.c:15", "poll_flag at solver.c:8"],
}
NAMED_CLASSES = {"0": ["main", "wait_in_barrier"], "1": ["main", "wait_for_lock"]}
SCRIPTS_WITH_LINES = {
    "dwarf_4": f"{COMPILE} -gdwarf-4",
    "dwarf_64": f"{COMPILE} -gdwarf64",
    "zlib": f"{COMPILE}; objcopy --compress-debug-sections=zlib solver",
    "gnu_zlib": f"{COMPILE}; objcopy --compress-debug-sections=zlib-gnu solver",
    "zstd": f"{COMPILE}; objcopy --compress-debug-sections=zstd solver",
    "no_address_ranges": f"{COMPILE}; objcopy -R .debug_aranges solver",
    "split_dwarf_4": f"{COMPILE} -gsplit-dwarf -gdwarf-4",
    "split_dwarf_5": f"{COMPILE} -gsplit-dwarf",
    "link_time_optimization": f"{COMPILE} -flto",
    "dwz": f"{COMPILE}; cp solver copy; dwz -r -m shared.debug solver copy",
    "debug_link": f"{COMPILE}; {LINK_DEBUG_FILE}",
    "debug_link_without_build_id": f"{COMPILE} -Wl,--build-id=none; {LINK_DEBUG_FILE}",
    "debug_frame": f"{COMPILE} -fno-asynchronous-unwind-tables",
    "debug_frame_in_debug_file": f"{COMPILE} -fno-asynchronous-unwind-tables -gz; {LINK_DEBUG_FILE}",
    "no_eh_frame_hdr": f"{COMPILE} -Wl,--no-eh-frame-hdr",
}


@pytest.mark.parametrize("name", SCRIPTS_WITH_LINES)
def test_lines_and_inlined_calls(hosts, tmp_path, name):
    hosts.start_hosts([build_solver(tmp_path, SCRIPTS_WITH_LINES[name])])
    assert hosts.read_classes("--lines") == SOURCE_CLASSES


def test_mini_debug_info_gives_names(hosts, tmp_path):
    script = f"{COMPILE} -g0; {STRIP}; xz solver.debug"
    script += "; objcopy --add-section .gnu_debugdata=solver.debug.xz solver"
    hosts.start_hosts([build_solver(tmp_path, script)])
    assert hosts.read_classes("--lines") == NAMED_CLASSES


def test_debug_file_inside_a_container(hosts, tmp_path):
    program = build_solver(tmp_path, f"{COMPILE}; {LINK_DEBUG_FILE}; mkdir image")
    image = tmp_path / "image"
    script = f"mount -t tmpfs tmpfs {image}; cp {program} {program}.debug {image}; exec {image}/solver"
    hosts.start_hosts([f"unshare --mount sh -c '{script}'"])
    assert hosts.read_classes("--lines") == SOURCE_CLASSES


@pytest.mark.parametrize("build_id", ["sha1", "none"])
def test_debug_file_of_another_build_is_ignored(hosts, tmp_path, build_id):
    option = f"-Wl,--build-id={build_id}"
    other_build = f"{COMPILE} {option} -Dwait_for_lock=other -o solver.debug"
    hosts.start_hosts([build_solver(tmp_path, f"{COMPILE} {option}; {LINK_DEBUG_FILE}; {other_build}")])
    classes = hosts.read_classes("--lines")
    assert sorted(classes) == ["0", "1"]
    assert all(re.fullmatch(r"\[solver\+0x\w+]", frame) for frames in classes.values() for frame in frames)


@pytest.mark.parametrize("compression", ["none", "zlib", "zstd"])
def test_corrupt_debug_information_costs_only_lines(hosts, tmp_path, compression):
    program = build_solver(tmp_path, f"{COMPILE}; objcopy --compress-debug-sections={compression} solver")
    headers = subprocess.check_output(["readelf", "--section-headers", "--wide", program], text=True)
    content, generator = bytearray(program.read_bytes()), random.Random(1)
    for offset, size in re.findall(r"\.debug_(?:info|line|abbrev) +\w+ +\w+ (\w+) (\w+)", headers):
        start, end = int(offset, 16) + 32, int(offset, 16) + int(size, 16)
        content[start:end] = generator.randbytes(end - start)
    program.write_bytes(content)
    hosts.start_hosts([program])
    assert hosts.read_classes("--lines") == NAMED_CLASSES


def test_debug_file_that_is_truncated_in_use_gives_no_wrong_name(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path, f"{COMPILE}; {LINK_DEBUG_FILE}")])
    assert "wait_in_barrier at solver.c:11" in hosts.session.run("read", "jobs/solver/0/stack_source").stdout
    os.truncate(tmp_path / "solver.debug", 0)
    classes = hosts.read_classes("--lines")
    assert classes["0"] == SOURCE_CLASSES["0"]
    assert re.fullmatch(r"main;\[solver\+0x\w+]", ";".join(classes["1"]))


def test_split_file_that_is_truncated_in_use_gives_no_lasting_answer(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path, SCRIPTS_WITH_LINES["split_dwarf_5"])])
    assert "wait_in_barrier at solver.c:11" in hosts.session.run("read", "jobs/solver/0/stack_source").stdout
    (split_file,) = tmp_path.glob("*.dwo")
    content = split_file.read_bytes()
    for size in [0, len(content) // 2]:
        split_file.write_bytes(content[:size])
        assert hosts.session.run("read", "jobs/solver/@1/stack_source").returncode == 3
    split_file.write_bytes(content)
    assert hosts.read_classes("--lines") == SOURCE_CLASSES


@pytest.mark.parametrize("variant", ["split_dwarf_4", "split_dwarf_5"])
def test_split_file_beside_one_copy_serves_ranks_that_were_read_before(hosts, tmp_path, variant):
    build_solver(tmp_path, f"{SCRIPTS_WITH_LINES[variant]}; mkdir copy; cp solver copy; mv *.dwo copy")
    hosts.start_hosts([tmp_path / "solver", tmp_path / "solver", tmp_path / "copy/solver"])
    assert hosts.session.run("read", "jobs/solver/@0-1/stack_source").returncode == 0
    expected = {"0,2-5": SOURCE_CLASSES["0"], "1": SOURCE_CLASSES["1"]}
    assert hosts.read_classes("--lines") == expected or hosts.last_process.returncode == 3
    assert hosts.read_classes("--lines") == expected
    assert hosts.last_process.returncode == 0


@pytest.mark.parametrize(("variant", "name"), [("split_dwarf_5", "solver.dwo"), ("dwz", "shared.debug")])
def test_part_that_is_installed_during_the_session_is_used(hosts, tmp_path, variant, name):
    hosts.start_hosts([build_solver(tmp_path, f"{SCRIPTS_WITH_LINES[variant]}; mv {name} hidden")])
    assert hosts.session.run("read", "jobs/solver/@0/globals/is_done").returncode == 3
    (tmp_path / "hidden").rename(tmp_path / name)
    wait_until(
        lambda: hosts.session.run("read", "jobs/solver/@0/globals/is_done").returncode == 0, "the variable"
    )
