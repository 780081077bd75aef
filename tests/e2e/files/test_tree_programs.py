"""A program that changes names on the mount does on each member what it does locally, or loses nothing."""

import os
import shlex
import shutil
import subprocess
import sys

import pytest

from tgfs_testing import generate_workload
from tgfs_testing.exports import describe_tree

AS_LOCAL, REFUSED = "as local", "refused"
NODES = ("sim0", "sim1")
# The members differ in their contents, in their names and in one mode.
SETUP_SCRIPT = """
mkdir -p tree/sub/deep tree/$1 empty kept linked/sub
for file in conf other secret tree/a tree/sub/b tree/sub/only-$1 tree/$1/c kept/data; do
  echo "$file of $1" > $file
done
ln -s ../kept linked/directory
ln -s ../other linked/file
if [ $1 = sim1 ]; then chmod 600 secret; mkdir mixed; else echo file > mixed; fi
"""


def make_python_command(code):
    return shlex.join([sys.executable, "-S", "-c", f"import os, shutil; D = os.environ['D']\n{code}"])


# $D is the directory, and $M is that of sim0 on the mount. The values are the outcomes for a group and for
# one node. None skips one.
COMMANDS = {
    "mkdir $D/new": (AS_LOCAL, AS_LOCAL),
    "mkdir $D/empty": (AS_LOCAL, AS_LOCAL),
    "mkdir $D/absent/new": (AS_LOCAL, AS_LOCAL),
    "mkdir -m 700 $D/new": (AS_LOCAL, AS_LOCAL),
    "mkdir -p $D/x/y/z $D/tree/sim0/new $D/empty": (AS_LOCAL, AS_LOCAL),
    "mkdir -p $D/tree/sim0 && echo new > $D/tree/sim0/c": (REFUSED, AS_LOCAL),
    "mkdir -p $D/tree/sim0 && cp source/file $D/tree/sim0/": (REFUSED, AS_LOCAL),
    "rmdir $D/empty": (AS_LOCAL, AS_LOCAL),
    "rmdir $D/tree": (AS_LOCAL, AS_LOCAL),
    "rm $D/conf": (AS_LOCAL, AS_LOCAL),
    "rm -f $D/absent $D/tree/sub/only-sim1": (AS_LOCAL, AS_LOCAL),
    "rm -r $D/tree": (AS_LOCAL, AS_LOCAL),
    "rm -r $D/mixed": (REFUSED, AS_LOCAL),
    "rm $D/linked/file": (AS_LOCAL, AS_LOCAL),
    "rm -r $D/linked/directory": (REFUSED, AS_LOCAL),
    "find $D/tree -type f -delete": (AS_LOCAL, AS_LOCAL),
    make_python_command("shutil.rmtree(D + '/tree')"): (AS_LOCAL, AS_LOCAL),
    "mv $D/conf $D/new": (AS_LOCAL, AS_LOCAL),
    "mv $D/conf $D/other": (AS_LOCAL, AS_LOCAL),
    "mv -n $D/conf $D/other": (AS_LOCAL, AS_LOCAL),
    "mv $D/tree $D/empty": (AS_LOCAL, AS_LOCAL),
    "mv -T $D/tree $D/empty": (AS_LOCAL, AS_LOCAL),
    "mv -T $D/tree $D/kept": (AS_LOCAL, AS_LOCAL),
    "mv $D/tree/sub/b $D/kept/b": (AS_LOCAL, AS_LOCAL),
    "mv $D/tree/sub/only-sim0 $D/conf": (REFUSED, AS_LOCAL),
    "mv $D/conf $D/tree/sim0/": (REFUSED, AS_LOCAL),
    "cd $D/tree && mv ../tree ../moved && mkdir ../tree && echo new > ../tree/a && rm a": (
        AS_LOCAL,
        AS_LOCAL,
    ),
    "cp source/file copy && mv copy $D/conf": (AS_LOCAL, AS_LOCAL),
    "cp -a source copy && mv copy $D/new": (AS_LOCAL, AS_LOCAL),
    "cp -r source $D/": (AS_LOCAL, AS_LOCAL),
    "cp -a source $D/new": (AS_LOCAL, AS_LOCAL),
    "cp -p source/file $D/conf": (AS_LOCAL, AS_LOCAL),
    "cp --backup source/file $D/conf": (AS_LOCAL, AS_LOCAL),
    "install -m 750 source/file $D/conf": (AS_LOCAL, AS_LOCAL),
    "install -D -m 400 source/file $D/x/y/z": (AS_LOCAL, AS_LOCAL),
    "tar c source | tar x -C $D": (AS_LOCAL, AS_LOCAL),
    "rsync -rp source/sub $D/": (REFUSED, AS_LOCAL),
    "ln -s conf $D/new": (AS_LOCAL, AS_LOCAL),
    "ln $D/conf $D/new": (REFUSED, REFUSED),
    "echo new > $D/conf.new && mv $D/conf.new $D/conf": (AS_LOCAL, AS_LOCAL),
    "chmod +x $D/conf": (AS_LOCAL, AS_LOCAL),
    "chmod -R go-rx $D/tree": (AS_LOCAL, AS_LOCAL),
    "chmod +x $D/secret": (REFUSED, AS_LOCAL),
    "chmod 600 $D/linked/file": (REFUSED, AS_LOCAL),
    "chown 1:1 $D/conf": (REFUSED, REFUSED) if os.geteuid() == 0 else (None, None),
    "test $(stat -c %a $D/conf $D/tree | xargs | tr ' ' ,) = 644,755": (AS_LOCAL, AS_LOCAL),
    # These would put the merged result in the place of the members' contents.
    "sed -i s/of/on/ $D/conf": (REFUSED, AS_LOCAL),
    "sed -i 1d $D/conf": (REFUSED, AS_LOCAL),
    "sed -i.old 1d $D/conf": (REFUSED, AS_LOCAL),
    "perl -ni -e 'print if $. > 1' $D/conf": (REFUSED, AS_LOCAL),
    "sed s/conf/new/ $D/conf > copy && cp copy $D/conf": (REFUSED, AS_LOCAL),
    "sed 1d $D/conf > copy && cp copy $D/conf": (REFUSED, AS_LOCAL),
    "cp $D/conf $D/other": (REFUSED, AS_LOCAL),
    "cp -r $D/tree $D/new && rm -r $D/tree": (REFUSED, AS_LOCAL),
    "mv $D/conf copy": (REFUSED, AS_LOCAL),
    "mv $D/kept copy": (REFUSED, AS_LOCAL),
    # Editors: in place, by renaming a new file, and by renaming the old one.
    make_python_command(
        "t = open(D + '/conf').read(); f = open(D + '/conf', 'w'); f.write(t + 'x'); f.close()"
    ): (
        REFUSED,
        AS_LOCAL,
    ),
    make_python_command(
        "t = open(D + '/conf').read(); f = open(D + '/t', 'w'); f.write('x' + t); f.close();"
        " os.rename(D + '/t', D + '/conf')"
    ): (REFUSED, AS_LOCAL),
    make_python_command(
        "t = open(D + '/conf').read(); os.rename(D + '/conf', D + '/t'); f = open(D + '/conf', 'w');"
        " f.write('x' + t); f.close(); os.unlink(D + '/t')"
    ): (REFUSED, AS_LOCAL),
    # The source is a member of the destination.
    "mv $M/conf $D/conf": (REFUSED, None),
    "install $M/conf $D/conf": (REFUSED, None),
}


@pytest.mark.parametrize("directory", ["nodes/@all", "groups/hosts/@all", "nodes/sim0"])
def test_programs_behave_as_on_local_trees_or_lose_nothing(start_cluster, tmp_path, directory):
    for node in NODES:
        (tmp_path / "initial" / node).mkdir(parents=True)
        (tmp_path / node).mkdir()
        subprocess.run(
            ["sh", "-ec", SETUP_SCRIPT, "sh", node], cwd=tmp_path / "initial" / node, umask=0o22, check=True
        )
    work_directory = tmp_path / "work"
    (work_directory / "source/sub").mkdir(parents=True)
    for name, mode in {"file": 0o640, "sub/program": 0o755}.items():
        (work_directory / "source" / name).write_text(f"new {name}\n")
        (work_directory / "source" / name).chmod(mode)
    cluster = start_cluster(generate_workload(2, 1), "--export", f"data={tmp_path}/{{node}}:rw,unlink")
    cluster.run("mkdir", "groups/hosts")
    cluster.run("write", "groups/hosts/select", "nodes/@all")
    nodes = NODES if "@" in directory else NODES[:1]

    def reset_tree(path, node):
        shutil.rmtree(path, ignore_errors=True)
        shutil.copytree(tmp_path / "initial" / node, path, symlinks=True)

    def run_command(command, target):
        environment = os.environ | {"D": str(target), "M": str(cluster.mount / "nodes/sim0/files/data")}
        script = f"rm -rf copy; set -f; {command}"
        return subprocess.run(
            ["bash", "-c", script],
            env=environment,
            cwd=work_directory,
            umask=0o22,
            capture_output=True,
            check=False,
        )

    def run_locally(command, node):
        reset_tree(tmp_path / "local", node)
        return run_command(command, tmp_path / "local").returncode, describe_tree(tmp_path / "local")

    def find_outcome(command):
        for node in nodes:
            reset_tree(tmp_path / node, node)
        process = run_command(command, cluster.mount / directory / "files/data")
        trees = {node: describe_tree(tmp_path / node) for node in nodes}
        if "$M" not in command and all(
            (process.returncode, trees[node]) == run_locally(command, node) for node in nodes
        ):
            return AS_LOCAL
        # A refused program may leave new files.
        if (process.returncode != 0 or process.stderr) and all(
            describe_tree(tmp_path / "initial" / node).items() <= trees[node].items() for node in nodes
        ):
            return REFUSED
        return f"status {process.returncode}, {process.stderr[-300:]}, {trees}"

    expected = {command: outcomes[0 if "@" in directory else 1] for command, outcomes in COMMANDS.items()}
    actual = {command: outcome and find_outcome(command) for command, outcome in expected.items()}
    differences = [
        f"{command}: {actual[command]}" for command in expected if actual[command] != expected[command]
    ]
    assert not differences, "\n".join(differences)
