"""`tgfs up` names the cause of a failure and its remedy."""

from host_network import SHARED_DIRECTORY

UP_COMMAND = ["tgfs", "up", "--hosts", "cn[5-6]"]


def test_missing_installation(network):
    with network.hide_directory("cn6", f"{SHARED_DIRECTORY}/bin"):
        errors = network.run_command(*UP_COMMAND, expected_status=3).stderr
    assert "cn6: " in errors
    assert "--remote-tgfs" in errors


def test_version_mismatch(network):
    program = network.write_file(
        "old_tgfs", "#!/bin/sh\necho tgfs-agent version 0.0.1\nread request\n", 0o755
    )
    errors = network.run_command(*UP_COMMAND, "--remote-tgfs", program, expected_status=1).stderr
    assert "cn[5-6]: has tgfs 0.0.1" in errors
    assert "install the same version" in errors


def test_blocked_port_of_the_front_end(network):
    with network.drop_packets(["login"], "tcp sport != 22"):
        errors = network.run_command(*UP_COMMAND, "--timeout", "4s", expected_status=1).stderr
    assert "cn[5-6]: cannot join the front end at 192.0.2.1:" in errors
    assert "--listen" in errors


def test_blocked_port_of_a_node(network):
    with network.drop_packets(["cn6"], "tcp dport != 22 tcp flags == syn"):
        errors = network.run_command(*UP_COMMAND, expected_status=3).stderr
    assert "cn6: joined, but front_end cannot connect to it" in errors
    assert "allow TCP connections" in errors


def test_yama_restriction(network):
    script = "mkdir /proc/sys/kernel/yama && echo 1 >/proc/sys/kernel/yama/ptrace_scope"
    with network.hide_directory("cn6", "/proc/sys/kernel"):
        network.run_command("sh", "-c", script, host="cn6")
        errors = network.run_command(*UP_COMMAND).stderr
    assert "cn6: Yama" in errors
    assert "tgfs allow-tracing" in errors


def test_missing_fuse(network):
    with network.hide_directory("cn6", "/dev"):
        network.run_command("mknod", "--mode=666", "/dev/null", "c", 1, 3, host="cn6", as_root=True)
        network.run_command("mkdir", "mnt", host="cn6")
        errors = network.run_command("tgfs", "up", "--mount", "mnt", host="cn6", expected_status=1).stderr
    assert "FUSE" in errors
    assert "tgfs ls" in errors
    assert network.list_tgfs_processes() == []


def test_session_on_a_network_refuses_a_loopback_address(network):
    network.run_command("tgfsd", "--role", "front_end", "--listen", "0.0.0.0:7000", "--detach")
    node = ["tgfsd", "--role", "node", "--key-file", "session/key", "--detach", "--join"]
    for options in ([], ["--listen", "0.0.0.0"]):
        errors = network.run_command(*node, "127.0.0.1:7000", *options, expected_status=1).stderr
        assert "use --join 192.0.2.1:7000" in errors
    assert list(network.get_daemons()) == ["front_end"]
    assert network.run_command(*node, "192.0.2.1:7000").stdout.startswith("ready 192.0.2.1:")
