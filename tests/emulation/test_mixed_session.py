"""One session on an x86-64 machine and an aarch64 machine, which a Unix socket connects."""

import json
import os
import subprocess

import pytest

from tgfs_testing import SOURCE_DIRECTORY, wait_until

MACHINES = ["x86_64", "aarch64"]


def start_host(rank, front_end_rank, socket_path):
    network = (
        f"-netdev stream,id=link,server={'off' if rank else 'on'},addr.type=unix,addr.path={socket_path} "
        f"-device virtio-net-pci,netdev=link,romfile=,mac=52:54:00:00:00:0{rank}"
    )
    script = ["tests/emulation/mixed_session_host", str(rank), str(front_end_rank)]
    return subprocess.Popen(
        [SOURCE_DIRECTORY / "scripts/run-in-guest", MACHINES[rank], *script],
        env=os.environ | {"GUEST_QEMU_OPTIONS": network},
        stdout=subprocess.PIPE,
        text=True,
    )


@pytest.mark.parametrize("front_end_rank", [0, 1], ids=MACHINES)
def test_equal_contents_form_one_class(tmp_path, front_end_rank):
    socket_path = tmp_path / "link"
    hosts = [start_host(0, front_end_rank, socket_path)]
    try:
        wait_until(socket_path.exists, "the first machine")
        hosts.append(start_host(1, front_end_rank, socket_path))
        output = hosts[front_end_rank].communicate()[0]
        assert hosts[front_end_rank].returncode == 0, output
    finally:
        for host in hosts:
            host.terminate()
            host.wait()
    lines = [line.split(" ", 1) for line in output.splitlines() if line.startswith(("jobs/", "nodes/"))]
    results = {path.rpartition("/")[2]: json.loads(text)["result"] for path, text in lines}
    registers = {entry["members"]: entry["content"].partition(":")[0] for entry in results.pop("registers")}
    assert registers == {"0": "rip", "1": "pc"}
    assert {name: [entry["count"] for entry in classes] for name, classes in results.items()} == {
        name: [2] for name in ["stack", "3", "8", "16", "128", "240", "100000"]
    }
    assert results["stack"][0]["content"].endswith("main\nsleep_forever\npause\n")
