"""A PID namespace lets the test choose the next PID."""

from tgfs_testing import wait_until


def test_down_spares_processes_that_reused_the_pids_of_daemons(network):
    network.run_command("tgfs", "up", "--no-restart")
    pids = [daemon["pid"] for daemon in network.get_daemons().values()]
    network.run_command("kill", "-KILL", *pids)
    wait_until(lambda: not network.list_tgfs_processes())
    # A shell for each PID could itself get the next of them.
    script = """for pid; do
        echo $((pid - 1)) >/proc/sys/kernel/ns_last_pid
        setpriv --reuid=tgfs-test sleep 300 >&- 2>&- & echo $!
    done"""
    output = network.run_command("sh", "-c", script, "sh", *pids, as_root=True).stdout
    assert list(map(int, output.split())) == pids

    network.run_command("tgfs", "down", expected_status=None)
    assert network.run_command("ps", "-o", "comm=", *pids).stdout.split() == ["sleep"] * len(pids)
