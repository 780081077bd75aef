#!/bin/bash
# A mock srun alters its streams. A replaced public key gets no grant, and a changed request starts no daemon. With
# MUNGE, the environment of the step has only a credential.
# user: root
# packages: munge procps
. "$CASE_COMMON"
mkdir bin
cat > bin/srun << 'END'
#!/bin/bash
while [[ $1 == --* ]]; do shift; done
cd "${0%/*}/.."
printenv TGFS_STEP_SECRET > step_secret
SLURMD_NODENAME=n1 "$@" < <(sed -uE "$INPUT_EDIT") | sed -uE "$OUTPUT_EDIT"
kill $(pgrep -P $$) 0
END
chmod +x bin/srun
export PATH=$PWD/bin:$PATH INPUT_EDIT='' OUTPUT_EDIT=''
options=(--launcher srun --hosts n1 --network 127.0.0.0/8)
mount -t tmpfs -o mode=755 tmpfs /run
for has_munge in 0 1; do
  if ((has_munge)); then
    mkdir -m 755 /run/munge
    (umask 077; head -c 128 /dev/urandom > /run/munge/key)
    /usr/sbin/munged --force --key-file=/run/munge/key --log-file=/run/munge/log --seed-file=/run/munge/seed
  fi
  # An added space leaves the request well-formed.
  INPUT_EDIT='s/ request / request  /' run_tgfs up "${options[@]}"
  expect_status 1
  expect_equal daemons 0 "$(pgrep -cx tgfsd || true)"
  OUTPUT_EDIT='s/ key ......../ key 01234567/' run_tgfs up "${options[@]}"
  expect_status 1
  expect_output 'n1: its greeting is not authentic'
  start_session "${options[@]}"
  expect_equal 'MUNGE credentials' "$has_munge" "$(grep -c ^MUNGE: step_secret || true)"
  run_tgfs down
  expect_status 0
done
