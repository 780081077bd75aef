#!/bin/bash
# The members are on other hosts. The mount's unlink keeps one copy of a file that they share, which may be the caller's source, and
# nothing of their own disks. With trigger=0 the source is a copy.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage shared hosts/n{1,2,3}
bindfs storage shared
use_mock_ssh same_host
cat > ssh_with_boot_id << 'END'
#!/bin/bash
cat /proc/sys/kernel/random/uuid > /tmp/boot_id.$$
exec unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' /tmp/boot_id.$$ "${0%/*}/mock_ssh" "$@"
END
chmod +x ssh_with_boot_id
export TGFS_SSH_COMMAND=$PWD/ssh_with_boot_id
start_mounted_session --hosts 'n[1-3]' --listen 127.0.0.1 --export "shared=$PWD/shared:rw" --export "own=$PWD/hosts/{node}:rw"
group=mnt/nodes/@all:timeout=60s/files
echo text | tee shared/file copy
source=shared/file
((trigger)) || source=copy
run_command install $source $group/shared/file
expect_equal 'kept content' text "$(cat storage/.tgfs-removed-0/*/file.*)"
truncate -s 65M hosts/n{1,2,3}/large
run_command rm $group/own/large
expect_status 0
expect_equal 'files of the hosts' '' "$(find hosts -type f)"
[[ ! -e /tmp/.tgfs-removed-0 ]] || fail_case "a file of another host's disk was kept"
