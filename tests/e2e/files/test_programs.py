"""A program that writes through the mount does what it does to a local file, or fails and changes nothing."""

import os
import random
import shlex
import subprocess
import sys

import pytest

from tgfs_testing import generate_workload

AS_LOCAL, REFUSED = "as local", "refused"
# The members differ in size, and the first exceeds a request of the kernel.
OLD_CONTENTS = {"sim0": b"".join(b"%d\n" % number for number in range(400_000)), "sim1": b"old\n"}
OLD_TIME = 1_000_000_000
FORTRAN_PROGRAMS = {
    "append": ('position="append"', ""),
    "plain": ('status="unknown"', ""),
    "replace": ('status="replace"', ""),
    "backspace": ('status="replace"', 'write(9, "(a)") "two"\nbackspace(9)\nwrite(9, "(a)") "2"'),
}


def make_python_command(code):
    prefix = (
        "import fcntl, mmap, os, shutil; from os import *; del open; F = environ['F']; M = environ['M']\n"
    )
    return shlex.join([sys.executable, "-S", "-c", prefix + code])


def make_descriptor_command(flags, code):
    return make_python_command(f"d = os.open(F, {flags}); {code}; close(d)")


# Each command writes to $F. $M is sim0's file on the mount, and $L its own path; for the local run,
# both are a separate copy. The values are the outcomes for a group and for a single file; None skips one.
COMMANDS = {
    # Replacements.
    "echo new > $F": (AS_LOCAL, AS_LOCAL),
    ": > $F": (AS_LOCAL, AS_LOCAL),
    "cp /dev/null $F": (AS_LOCAL, AS_LOCAL),
    "cp large $F": (AS_LOCAL, AS_LOCAL),
    "cp sparse $F": (AS_LOCAL, AS_LOCAL),
    "cp --preserve=timestamps large $F && test $(stat -c %Y $F) = $(stat -c %Y large)": (AS_LOCAL, AS_LOCAL),
    "tee $F < large > /dev/null": (AS_LOCAL, AS_LOCAL),
    "dd if=large of=$F bs=2M": (AS_LOCAL, AS_LOCAL),
    "dd if=sparse of=$F bs=4K conv=sparse": (AS_LOCAL, AS_LOCAL),
    "dd if=large of=$F bs=1M oflag=sync conv=fsync": (AS_LOCAL, AS_LOCAL),
    "xz -0c sparse | xz -dc > $F": (AS_LOCAL, AS_LOCAL),
    "./replace $F": (AS_LOCAL, AS_LOCAL),
    make_python_command("open(F, 'w').close()"): (AS_LOCAL, AS_LOCAL),
    make_python_command("shutil.copyfile('large', F)"): (AS_LOCAL, AS_LOCAL),
    make_descriptor_command("O_WRONLY | O_TRUNC", "pwrite(d, b'b', 4); pwrite(d, b'a', 0)"): (
        AS_LOCAL,
        AS_LOCAL,
    ),
    make_descriptor_command(
        "O_WRONLY | O_TRUNC",
        "write(d, b'abc'); lseek(d, -1, SEEK_END); write(d, b'de'); ftruncate(d, fstat(d).st_size - 1)",
    ): (AS_LOCAL, AS_LOCAL),
    make_descriptor_command(
        "O_WRONLY | O_TRUNC",
        "posix_fallocate(d, 0, 9); write(d, b'a'); fsync(d); write(d, b'b'); ftruncate(d, 5)",
    ): (AS_LOCAL, AS_LOCAL),
    make_descriptor_command(
        "O_WRONLY | O_TRUNC", "writev(d, [b'%d,' % n for n in range(1000)]); write(d, mmap.mmap(-1, 3 << 20))"
    ): (AS_LOCAL, AS_LOCAL),
    make_descriptor_command("O_WRONLY | O_TRUNC", "write(d, b'a'); pwritev(d, [b'b'], 0, RWF_APPEND)"): (
        AS_LOCAL,
        AS_LOCAL,
    ),
    make_descriptor_command("O_WRONLY | O_TRUNC", "write(d, b'half'); kill(getpid(), 9)"): (
        AS_LOCAL,
        AS_LOCAL,
    ),
    make_descriptor_command(
        "O_WRONLY | O_TRUNC",
        "write(d, b'a'); fsync(d); fstat(d); system('echo job >> $F'); pwritev(d, [b'b'], 0, RWF_APPEND)",
    ): (AS_LOCAL, AS_LOCAL),
    make_descriptor_command(
        "O_WRONLY | O_TRUNC",
        "write(d, b'ab'); ftruncate(d, 1); system('echo job >> $F'); pwritev(d, [b'b'], 0, RWF_APPEND)",
    ): (AS_LOCAL, AS_LOCAL),
    # std::filesystem::copy_file and libuv call fchmod before they write.
    make_python_command("d = os.open(F, O_WRONLY | O_TRUNC); fstat(d); fchmod(d, 0o600)"): (
        AS_LOCAL,
        AS_LOCAL,
    ),
    make_descriptor_command("O_WRONLY", "ftruncate(d, 0); fchmod(d, 0o600)"): (REFUSED, AS_LOCAL),
    make_python_command(
        "d = os.open(F, O_WRONLY | O_TRUNC)\ntry: fchmod(d, 0o600)\n"
        "finally: write(d, b'a'); close(d); _exit(0)"
    ): (AS_LOCAL, AS_LOCAL),
    # Duplicates, children and further descriptors.
    "{ echo a; /bin/true; /bin/echo b; cat large; echo c; } > $F": (AS_LOCAL, AS_LOCAL),
    "exec 3> $F; echo a >&3; cat large >&3; exec 3>&-": (AS_LOCAL, AS_LOCAL),
    "exec 3> $F; echo a >> $F; exec 3>&-": (AS_LOCAL, AS_LOCAL),
    "{ echo a; echo b >&2; } > $F 2>> $F": (AS_LOCAL, AS_LOCAL),
    "/bin/echo a > $F 2> $F": (AS_LOCAL, AS_LOCAL),
    "cat absent > $F 2> $F": (AS_LOCAL, AS_LOCAL),
    "{ echo a > /dev/stderr; } 2> $F": (AS_LOCAL, AS_LOCAL),
    make_descriptor_command(
        "O_WRONLY | O_TRUNC", "write(d, b'a'); e = os.open(F, O_WRONLY | O_APPEND); write(e, b'b'); close(e)"
    ): (AS_LOCAL, AS_LOCAL),
    make_python_command("close(os.open(F, O_WRONLY | O_TRUNC)); f = open(F, 'a'); f.write('a'); f.close()"): (
        AS_LOCAL,
        AS_LOCAL,
    ),
    make_python_command("close(os.open(F, O_WRONLY | O_TRUNC)); assert stat(F).st_size == 0"): (
        AS_LOCAL,
        AS_LOCAL,
    ),
    # Appends.
    "echo new >> $F": (AS_LOCAL, AS_LOCAL),
    "cat large >> $F": (AS_LOCAL, AS_LOCAL),
    "dd if=large of=$F bs=3M oflag=append conv=notrunc": (AS_LOCAL, AS_LOCAL),
    "xz -0c sparse | xz -dc >> $F": (AS_LOCAL, AS_LOCAL),
    make_python_command("with open(F, 'a') as f: f.write('a')"): (AS_LOCAL, AS_LOCAL),
    make_descriptor_command(
        "O_WRONLY | O_TRUNC",
        "write(d, b'a'); fsync(d); fcntl.fcntl(d, fcntl.F_SETFL, O_APPEND); write(d, b'b')",
    ): (AS_LOCAL, AS_LOCAL),
    """perl -e '$| = 1; print "a"; print STDERR "b"; print "c"' >> $F 2>> $F""": (AS_LOCAL, AS_LOCAL),
    """perl -e '$| = 1; print "a"; print STDERR "b"; print "c"' > $F 2>> $F""": (AS_LOCAL, AS_LOCAL),
    "for n in 1 2 3 4 5 6; do perl -e '$| = 1; print 7 for 1..20' >> $F & done; wait": (AS_LOCAL, AS_LOCAL),
    # The source is a member.
    "head -c 9M < $L >> $F": (AS_LOCAL, AS_LOCAL),
    "dd if=$L bs=1M count=9 >> $F": (AS_LOCAL, AS_LOCAL),
    "{ dd if=$L bs=8K count=2; echo end; } >> $F": (AS_LOCAL, AS_LOCAL),
    make_descriptor_command("O_WRONLY", "ftruncate(d, 0); write(d, open(environ['L'], 'rb').read())"): (
        REFUSED,
        AS_LOCAL,
    ),
    "cp $M $F": (AS_LOCAL, None),
    "cp $L $F": (AS_LOCAL, AS_LOCAL),
    "cat $M > $F": (AS_LOCAL, None),
    "sed s/1/one/ $L > $F": (AS_LOCAL, None),
    "cat $M >> $F": (AS_LOCAL, None),
    "cat $M | tee $F > /dev/null": (AS_LOCAL, AS_LOCAL),
    "flock $L sh -c 'cat <&3 > $F'": (AS_LOCAL, AS_LOCAL),
    "dd if=$L of=$F bs=100K": (AS_LOCAL, AS_LOCAL),
    "rsync --inplace --sparse $M $F": (REFUSED, None),
    # Modification times.
    "cp -u large $F": (AS_LOCAL, AS_LOCAL),
    "cp -u ancient $F": (AS_LOCAL, AS_LOCAL),
    "printf '%s: large\\n\\tcp large $@' $F | make -f -": (AS_LOCAL, AS_LOCAL),
    "touch $F && test $F -nt large": (AS_LOCAL, AS_LOCAL),
    # These need a size, a position or the old content.
    "echo new 1<> $F": (REFUSED, AS_LOCAL),
    "dd if=large of=$F bs=1M seek=1": (REFUSED, AS_LOCAL),
    "dd if=sparse of=$F conv=sparse,notrunc bs=4K": (REFUSED, AS_LOCAL),
    "truncate -s 0 $F": (REFUSED, AS_LOCAL),
    "truncate -s -1 $F": (REFUSED, AS_LOCAL),
    "truncate -s '>50000' $F": (REFUSED, AS_LOCAL),
    "fallocate -x -l 10000 $F": (REFUSED, AS_LOCAL),
    "sort -o $F large": (REFUSED, AS_LOCAL),
    "rsync --append ancient $F": (REFUSED, AS_LOCAL),
    "rsync --inplace --sparse --no-whole-file sparse $F": (REFUSED, AS_LOCAL),
    "./append $F": (REFUSED, AS_LOCAL),
    "./plain $F": (REFUSED, AS_LOCAL),
    "./backspace $F": (REFUSED, AS_LOCAL),
    make_descriptor_command("O_RDWR | O_TRUNC", "write(d, b'a'); assert pread(d, 9, 0) == b'a'"): (
        REFUSED,
        AS_LOCAL,
    ),
    make_descriptor_command("O_WRONLY", "lseek(d, 0, SEEK_END); write(d, b'a')"): (REFUSED, AS_LOCAL),
    make_descriptor_command("O_WRONLY", "pwritev(d, [b'a'], 0, RWF_APPEND)"): (REFUSED, AS_LOCAL),
    make_descriptor_command("O_WRONLY | O_APPEND", "fcntl.fcntl(d, fcntl.F_SETFL, 0); write(d, b'a')"): (
        REFUSED,
        AS_LOCAL,
    ),
    make_descriptor_command(
        "O_WRONLY | O_APPEND", "write(d, b'a,'); ftruncate(d, lseek(d, 0, SEEK_CUR) - 1)"
    ): (REFUSED, AS_LOCAL),
    make_descriptor_command(
        "O_WRONLY | O_APPEND", "write(d, b'a,'); fstat(d); ftruncate(d, lseek(d, 0, SEEK_CUR) - 1)"
    ): (REFUSED, AS_LOCAL),
    make_descriptor_command("O_WRONLY | O_APPEND", "n = fstat(d).st_size; write(d, b'a'); ftruncate(d, n)"): (
        REFUSED,
        AS_LOCAL,
    ),
    make_descriptor_command("O_WRONLY | O_APPEND", "write(d, bytes(30000)); ftruncate(d, 20000)"): (
        REFUSED,
        AS_LOCAL,
    ),
}


@pytest.fixture
def input_directory(tmp_path):
    directory = tmp_path / "inputs"
    directory.mkdir()
    (directory / "large").write_bytes(random.Random(1).randbytes((3 << 20) + 1))
    (directory / "ancient").write_text("older than the members\n")
    os.utime(directory / "ancient", (1, 1))
    os.utime(directory / "large", (OLD_TIME + 9, OLD_TIME + 9))
    with (directory / "sparse").open("wb") as file:
        for offset in (1 << 16, 1 << 20):
            os.pwrite(file.fileno(), b"data\n", offset)
        file.truncate(2 << 20)
    for name, (options, statements) in FORTRAN_PROGRAMS.items():
        lines = ["character(999) path", "call getarg(1, path)", f"open(9, file=path, {options})"]
        lines += ['write(9, "(a)") "one"', statements, "close(9)", "end", ""]
        (directory / "source.f90").write_text("\n".join(lines))
        subprocess.run(["gfortran", "source.f90", "-o", name], cwd=directory, check=True)
    return directory


def reset_file(path, node):
    path.unlink(missing_ok=True)
    path.write_bytes(OLD_CONTENTS[node])
    os.utime(path, (OLD_TIME, OLD_TIME))


@pytest.mark.parametrize("directory", ["nodes/@all", "groups/hosts/@all", "nodes/sim0"])
def test_programs_behave_as_on_local_files_or_change_nothing(
    start_cluster, tmp_path, input_directory, directory
):
    for node in OLD_CONTENTS:
        (tmp_path / node).mkdir()
    cluster = start_cluster(generate_workload(2, 1), "--export", f"data={tmp_path}/{{node}}:rw")
    cluster.run("mkdir", "groups/hosts")
    cluster.run("write", "groups/hosts/select", "nodes/@all")
    is_group = "@" in directory
    nodes = list(OLD_CONTENTS) if is_group else ["sim0"]

    def run_command(command, target, member, local_member):
        environment = os.environ | {"F": str(target), "M": str(member), "L": str(local_member)}
        return subprocess.run(
            ["bash", "-c", command], env=environment, cwd=input_directory, capture_output=True, check=False
        )

    def run_locally(command, node):
        reset_file(tmp_path / "local", node)
        reset_file(tmp_path / "copy", "sim0")
        process = run_command(command, tmp_path / "local", tmp_path / "copy", tmp_path / "copy")
        return process.returncode, (tmp_path / "local").read_bytes()

    def find_outcome(command):
        paths = [tmp_path / node / "file" for node in nodes]
        for node, path in zip(nodes, paths, strict=True):
            reset_file(path, node)
        inodes = [path.stat().st_ino for path in paths]
        target = cluster.mount / directory / "files/data/file"
        process = run_command(command, target, cluster.mount / "nodes/sim0/files/data/file", paths[0])
        target.stat()  # Awaits the commit of a descriptor that was closed without any use.
        contents = [path.read_bytes() for path in paths]
        assert inodes == [path.stat().st_ino for path in paths], command
        assert all(os.listdir(path.parent) == ["file"] for path in paths), command
        if all(
            (process.returncode, content) == run_locally(command, node)
            for node, content in zip(nodes, contents, strict=True)
        ):
            return AS_LOCAL
        if process.returncode != 0 and contents == [OLD_CONTENTS[node] for node in nodes]:
            return REFUSED
        return f"status {process.returncode}, sizes {list(map(len, contents))}, {process.stderr[-200:]}"

    expected = {command: outcomes[0 if is_group else 1] for command, outcomes in COMMANDS.items()}
    actual = {command: outcome and find_outcome(command) for command, outcome in expected.items()}
    differences = [
        f"{command}: {actual[command]}" for command in expected if actual[command] != expected[command]
    ]
    assert not differences, "\n".join(differences)
