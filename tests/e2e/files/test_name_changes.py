"""mkdir, rmdir, unlink, rename and chmod through the command line and the libraries."""

import errno
import json
import os
import subprocess

import pytest

import tgfs
from tgfs_testing import generate_workload
from tgfs_testing.exports import describe_tree

GROUP = "nodes/@all/files/rw"


@pytest.fixture
def session(cluster):
    with tgfs.Session(cluster.session_directory) as connection:
        yield connection


def get_error_code(function, *arguments):
    with pytest.raises(OSError) as caught:
        function(*arguments)
    return caught.value.errno


def test_commands_change_every_node(cluster, directories):
    directories.write_files("conf", "{node}\n")
    (directories.paths[2] / "conf").chmod(0o600)
    (directories.paths[3] / "a").mkdir()
    assert cluster.run("mkdir", "-p", "rw/a/@b", "rw/[c,d]").stderr == ""
    cluster.run("chmod", "u+x,g=w", "rw/conf")
    cluster.run("mv", "rw/conf", "rw/a/@b")
    cluster.run("mv", "-w", "sim[0-1]", "rw/a/@b/conf", "rw/new")
    assert [path.name for path in directories.paths if (path / "new").exists()] == ["sim0", "sim1"]
    assert describe_tree(directories.paths[2])["a/@b/conf"] == ("-rwx-w----", b"sim2\n")
    assert describe_tree(directories.paths[3])["a/@b/conf"] == ("-rwx-w-r--", b"sim3\n")
    for arguments, cause in [
        (["mkdir", "rw/a"], "EEXIST"),
        (["mkdir", "rw/x/y"], "ENOENT"),
        (["rmdir", "rw/a"], "ENOTEMPTY"),
        (["rm", "rw/a"], "EISDIR"),
        (["rm", "rw/absent"], "ENOENT"),
        (["rm", "-r", "rw"], "the root of an export"),
        (["rm", "-r", "rw/a/."], "ends with '.'"),
        (["rm", "rw/a/../new"], "'rw/a/../new' has the component '..'"),
        (["rm", "other/file"], "starts with an export: ro, rw"),
        (["chmod", "u+q", "rw/a"], '"u+q"'),
        (["chmod", "17777", "rw/a"], '"17777"'),
    ]:
        process = cluster.run(*arguments, check=False)
        assert (process.returncode, cause in process.stderr) == (1, True), process.stderr
    cluster.run("rm", "-f", "rw/absent", "rw/new")
    cluster.run("rm", "-r", "rw/a")
    cluster.run("rmdir", "rw/[c,d]")
    assert not any(map(describe_tree, directories.paths))


def test_reports_name_each_member_without_the_change(cluster, directories, session):
    directories.write_files("conf", "text")
    (directories.paths[1] / "conf").unlink()
    cluster.kill_daemons("sim7")
    with pytest.raises(tgfs.WriteError) as caught:
        session.rename(f"{GROUP}/conf", f"{GROUP}/new")
    report = caught.value.report
    assert list(map(str, (report.members.ok, report.members.failed, report.missing_nodes))) == [
        "sim[0,2-6]",
        "sim1",
        "sim7",
    ]
    assert json.loads(session.read_bytes("results/last"))["operation"] == report.operation
    assert get_error_code(os.unlink, cluster.mount / GROUP / "new") == errno.EHOSTUNREACH
    assert (cluster.mount / "results/last").read_text().startswith("partial: 0 of 7 members ok")
    assert (directories.paths[0] / "new").exists()
    process = cluster.run("rm", "rw/new", check=False)
    assert (process.returncode, process.stderr.count("rw/new: sim7: ")) == (3, 1)
    assert [path.name for path in directories.paths if os.listdir(path)] == ["sim7"]
    assert session.mkdir("nodes/@sim[0-6]/files/rw/new").is_complete


def test_no_change_leaves_a_writable_export(start_cluster, tmp_path):
    for name in ("outside/directory", "export/directory", "read-only/directory"):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name).with_name("file").write_text("kept")
    (tmp_path / "export/relative").symlink_to("../outside")
    (tmp_path / "export/absolute").symlink_to(tmp_path / "outside")
    (tmp_path / "export/root").symlink_to(".")
    (tmp_path / "views.toml").write_text('[views.view]\nsubtree = "files/rw"\n')
    exports = ["--export", f"rw={tmp_path}/export:rw", "--export", f"ro={tmp_path}/read-only"]
    cluster = start_cluster(generate_workload(1, 1), "--views", tmp_path / "views.toml", *exports)
    roots = [tmp_path / name for name in ("outside", "export", "read-only")]
    initial_state = [(root.stat().st_mode, describe_tree(root)) for root in roots]
    with tgfs.Session(cluster.session_directory) as session:
        for files in ("nodes/@all/files", "nodes/sim0/files"):
            for directory, code in {
                f"{files}/rw/relative": errno.EACCES,
                f"{files}/rw/absolute": errno.EACCES,
                f"{files}/rw/..": errno.EINVAL,
                f"{files}/ro": errno.EROFS,
                files: errno.EPERM,
                "views/view": errno.EPERM,
                "jobs/sim/0": errno.EPERM,
            }.items():
                name = "rw" if directory == files else "file"
                codes = {
                    get_error_code(session.makedirs, f"{directory}/new"),
                    get_error_code(session.symlink, "target", f"{directory}/new"),
                    get_error_code(session.rmdir, f"{directory}/directory"),
                    get_error_code(session.unlink, f"{directory}/{name}"),
                    get_error_code(session.rmtree, f"{directory}/{name}"),
                    get_error_code(session.chmod, f"{directory}/{name}", 0),
                    get_error_code(session.rename, f"{directory}/{name}", f"{directory}/new"),
                }
                assert codes == {code}, directory
                assert get_error_code(session.rename, f"{files}/rw/file", f"{directory}/new") in (
                    code,
                    errno.EXDEV,
                )
            assert get_error_code(session.chmod, f"{files}/rw/relative", 0) == errno.EACCES
            assert get_error_code(session.chmod, f"{files}/rw/root", 0) == errno.EPERM
        assert [(root.stat().st_mode, describe_tree(root)) for root in roots] == initial_state
        (tmp_path / "export/relative").rename(tmp_path / "export/directory/link")
        (tmp_path / "export/absolute").rename(tmp_path / "export/directory/absolute")
        session.rmtree(f"{GROUP}/directory")
        session.rmtree(f"{GROUP}/root")
    assert os.listdir(tmp_path / "export") == ["file"]
    assert describe_tree(roots[0]) == initial_state[0][1]


def test_members_that_share_a_directory_all_succeed(start_cluster, tmp_path):
    (tmp_path / "shared").mkdir()
    cluster = start_cluster(generate_workload(8, 1), "--export", f"rw={tmp_path}/shared:rw,unlink")
    script = """mkdir -p a/b/c; echo one > a/b/file; ln -s ../moved a/b/link; mv a/b/file a/moved
                chmod 600 a/moved
                mv a new; for _ in 1 2 3 4 5; do mv new old; mv old new; done
                rm -r new/b; tgfs mkdir -p rw/x/y/z; tgfs rm -r rw/x"""
    subprocess.run(
        ["sh", "-ec", script], cwd=cluster.mount / GROUP, env=cluster.environment, umask=0o22, check=True
    )
    assert describe_tree(tmp_path / "shared") == {
        "new": ("drwxr-xr-x", None),
        "new/moved": ("-rw-------", b"one\n"),
    }


def test_named_group_and_selected_names(cluster, directories, session):
    for name in ("1.log", "2.log", "3.log"):
        directories.write_files(name, "text")
    with session.create_group("nodes/@sim[0-3]/files/rw") as group:
        assert session.mkdir(f"{group}/@all/new").member_count == 4
        assert session.rename(f"{group}/sim1/1.log", f"{group}/sim1/new/1.log") is None
    assert session.unlink("nodes/@sim1/files/rw/@[2-3].log").member_count == 2
    assert sorted(describe_tree(directories.paths[1])) == ["new", "new/1.log"]
    assert sorted(describe_tree(directories.paths[4])) == ["1.log", "2.log", "3.log"]
    assert get_error_code(session.rename, f"{GROUP}/2.log", "nodes/@sim0/files/rw/x") == errno.EXDEV


def test_recursive_removal_of_a_named_group_keeps_its_members_files(cluster, directories):
    directories.write_files("conf", "text")
    (directories.paths[0] / "empty").mkdir()
    cluster.run("mkdir", "groups/hosts")
    cluster.run("write", "groups/hosts/select", "nodes/@sim0/files/rw")
    assert subprocess.run(["rm", "-rf", cluster.mount / "groups/hosts"], check=False).returncode == 1
    assert sorted(os.listdir(directories.paths[0])) == ["conf", "empty"]
    assert cluster.run("read", "groups/hosts/members").stdout == "sim0\n"


def test_member_with_nothing_to_do_hides_no_error(cluster, directories):
    """`rm -f` ignores ENOENT, which must therefore hold on every member."""
    (directories.paths[3] / "directory/child").mkdir(parents=True)
    assert get_error_code(os.rmdir, cluster.mount / GROUP / "directory") == errno.ENOTEMPTY


def test_creating_open_names_the_nodes_without_the_directory(cluster, directories, session):
    for path in directories.paths[:6]:
        (path / "app").mkdir()
    directories.paths[7].rmdir()  # The export's own directory counts too.
    directory = cluster.mount / GROUP / "app"
    directory.mkdir(exist_ok=True)
    assert get_error_code((directory / "conf").write_text, "text") == errno.EHOSTUNREACH
    assert "missing_nodes: sim[6-7]\n" in (cluster.mount / "results/last").read_text()
    assert not any((path / "app/conf").exists() for path in directories.paths)
    with session.create_group(f"{GROUP}/app") as group:
        (cluster.mount / group / "@all/conf").write_text("old")
    assert [(path / "app/conf").read_text() for path in directories.paths[:6]] == ["old"] * 6
    cluster.run("mkdir", "-p", "rw/app")
    assert get_error_code((directory / "conf").write_text, "new") == errno.EHOSTUNREACH
    assert "missing_nodes: sim7\n" in (cluster.mount / "results/last").read_text()
    (directories.paths[7] / "app").mkdir(parents=True)
    (directory / "conf").write_text("new")
    assert directories.read_files("app/conf") == [b"new"] * 8
