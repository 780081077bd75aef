"""`tgfs up --front-end-host`, `--standby`, `--copy-programs` and `--user`, through a real sshd."""

from host_network import HOME_DIRECTORY, SHARED_DIRECTORY, USER_ID

from tgfs_testing import wait_until


def test_workstation_that_reaches_only_the_ssh_ports_uses_the_session(network):
    with (
        network.drop_packets(["cn5", "cn6"], "ip saddr 192.0.2.1 tcp dport != 22"),
        network.hide_directory("cn5", "/tmp"),
        network.hide_directory("cn6", "/tmp"),
        network.hide_directory("cn6", f"{SHARED_DIRECTORY}/bin"),
    ):
        network.run_command("tgfs", "up", "--hosts", "cn[5-6]", "--front-end-host", "cn6", "--copy-programs")
        assert network.get_daemons()["front_end"]["host"] == "cn6"
        assert network.get_responding_nodes() == {"cn5", "cn6"}
        network.run_command("tgfs", "down")


def test_plugin_directory_must_exist_only_where_the_front_end_runs(network):
    network.run_command("mkdir", "plugins", host="cn5")
    command = ["tgfs", "up", "--hosts", "cn[5-6]", "--plugin-directory", f"{HOME_DIRECTORY}/plugins"]
    with network.hide_directory("cn5", "/tmp"), network.hide_directory("cn6", "/tmp"):
        for options in ([], ["--front-end-host", "cn6"]):
            assert "--plugin-directory" in network.run_command(*command, *options, expected_status=1).stderr
        network.run_command(*command, "--front-end-host", "cn5")
        network.run_command("tgfs", "down")


def test_root_serves_a_user_without_privileges_or_its_own_variables(network):
    as_root = ["ROOT_TOKEN=secret", "tgfs", "--user", "tgfs-test"]
    network.run_command(*as_root, "up", "--hosts", "cn5", as_root=True)
    assert "nodes_up: 1" in network.run_command(*as_root, "status", as_root=True).stdout
    assert network.get_responding_nodes() == {"cn5"}
    for pid in (line.split()[0] for line in network.list_tgfs_processes()):
        status = network.run_command("cat", f"/proc/{pid}/status").stdout
        for field in ("Uid", "Gid"):
            assert f"{field}:" + f"\t{USER_ID}" * 4 in status
        assert f"Groups:\t{USER_ID} \n" in status
        assert "CapPrm:\t0000000000000000" in status
        variables = network.run_command("cat", f"/proc/{pid}/environ").stdout.split("\0")
        assert f"HOME={HOME_DIRECTORY}" in variables
        assert "ROOT_TOKEN=secret" not in variables
    network.run_command("tgfs", "down", "--user", USER_ID, as_root=True)
    assert not network.get_path("home/session/key").exists()


def test_user_option_needs_root_and_an_account(network):
    assert "only root" in network.run_command("tgfs", "up", "--user", "root", expected_status=1).stderr
    for name in ("absent", ""):
        errors = network.run_command("tgfs", "up", "--user", name, as_root=True, expected_status=1).stderr
        assert f"--user {name}: no such user" in errors


def test_standby_serves_its_host_and_ends_with_the_session(network):
    output = network.run_command("tgfs", "up", "--hosts", "cn[5-6]", "--standby", "n1").stdout
    assert f"standby: n1:{HOME_DIRECTORY}/session" in output
    assert f"remote_front_ends: n1:{HOME_DIRECTORY}/session" in network.run_command("tgfs", "status").stdout
    assert "nodes_up: 2" in network.run_command("tgfs", "status", host="n1").stdout
    network.run_command("tgfs", "down")
    assert network.run_command("find", "session", "-name", "key", host="n1").stdout == ""


def test_down_on_the_host_of_the_standby_logs_in_to_a_node_that_does_not_confirm(network):
    network.run_command("tgfs", "up", "--hosts", "cn[5-6]", "--standby", "n1")
    network.run_command("kill", "-STOP", network.get_daemons()["cn5"]["pid"], host="cn5")
    assert (
        "no confirmation from cn5" in network.run_command("tgfs", "down", host="n1", expected_status=3).stderr
    )
    wait_until(lambda: not network.list_tgfs_processes(), "the exit of every tgfs process")


def test_failed_standby_leaves_a_partial_session(network):
    directory = f"{SHARED_DIRECTORY}/shared_session"
    network.run_command("install", "-d", "-m", "700", "-o", USER_ID, directory, as_root=True)
    command = ["tgfs", "--session", directory]
    errors = network.run_command(
        *command, "up", "--hosts", "cn5", "--standby", "n1", expected_status=3
    ).stderr
    assert "name another with --standby HOST:DIR" in errors
    output = network.run_command(*command, "status", expected_status=3).stdout
    assert "standby: down" in output
    assert "nodes_up: 1" in output
    network.run_command(*command, "remove", "standby")
    network.run_command(*command, "status")
    network.run_command(*command, "down")
