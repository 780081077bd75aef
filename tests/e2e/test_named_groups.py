"""`groups/` through the mount."""

import errno
import os

import pytest

from tgfs_testing import raises_errno, wait_until


@pytest.fixture
def group(cluster):
    directory = cluster.mount / "groups/hang"
    directory.mkdir()
    return directory


def test_group_keeps_its_membership_across_files(cluster, group):
    (group / "select").write_text("jobs/sim/@all\n")
    (group / "@1,2/ctl").write_text("step\n")
    cluster.model.step([1, 2])
    (group / "5/ctl").write_text("kill\n")
    cluster.kill_daemons(cluster.get_ancestor_relays("sim0")[0])
    assert (group / "select").read_text() == "jobs/sim/@all\n"
    assert (group / "members").read_text() == "0-511\n"
    assert os.listdir(group) == ["members", "select", *map(str, range(512))]
    assert "stack" in os.listdir(group / "1")
    assert (group / "1/stack").read_text() == cluster.model.get_stack(1)
    cluster.model.check_stacks(cluster.read_json("groups/hang/@all:format=json/stack"), absent=[5])
    with raises_errno(errno.ESRCH):
        (group / "5/stack").read_text()
    assert not (group / "512").exists()


def test_open_file_outlives_the_directory(cluster, group):
    (group / "select").write_text("jobs/sim/@all\n")
    with cluster.open_group("groups/hang/@all:format=json/stack") as stacks:
        group.rmdir()
        group.mkdir()
        assert (group / "members").read_text() == ""
        cluster.model.check_stacks(stacks.read_json())
        assert cluster.count_open_groups() == 1
    wait_until(lambda: cluster.count_open_groups() == 0, "the release of the group")


def test_selection_may_span_writes(group):
    ranks = ",".join(map(str, range(500, 900_000, 2)))
    with raises_errno(errno.ENOENT):
        (group / "select").write_text(f"nodes/other/proc/@{ranks}:timeout=60s\n")
    (group / "select").write_text(f"jobs/sim/@{ranks}:timeout=60s\n")
    assert (group / "members").read_text() in ("500,502,504,506,508,510\n", "500-510/2\n")


def test_selection_is_accepted_as_editors_save_it(group):
    for line in (b"jobs/sim/@1-3", b"\xef\xbb\xbfjobs/sim/@1-3\r\n", b"\n jobs/sim/@1-3/ \n\n"):
        (group / "select").write_bytes(line)
        assert (group / "members").read_text() == "1-3\n"
        group.rmdir()
        group.mkdir()


def test_bad_selection_leaves_the_group_usable(group):
    errors = {
        "jobs/other/@all": errno.ENOENT,
        "jobs/sim/@all:quorum=513": errno.EHOSTUNREACH,
        "jobs/sim/@1\njobs/sim/@2": errno.EINVAL,
        "groups/hang/@all": errno.EINVAL,
    }
    for line, code in errors.items():
        with raises_errno(code):
            (group / "select").write_text(f"{line}\n")
    with raises_errno(errno.ENOENT):
        (group / "@all/stack").read_text()
    (group / "select").write_text("jobs/sim/@1\n")
    with raises_errno(errno.EEXIST):
        (group / "select").write_text("jobs/sim/@2\n")
    assert (group / "members").read_text() == "1\n"


def test_members_of_two_selectors_are_directories(group):
    (group / "select").write_text("nodes/@sim[0-1]/jobs/sim/@31,32\n")
    assert os.listdir(group) == ["members", "select", "sim0%2F31", "sim1%2F32"]
    assert "status" in os.listdir(group / "sim1%2F32")
    assert "rank: 32\n" in (group / "sim1%2F32/status").read_text()
