#!/bin/bash
# A process of the node holds an exclusive lock on an exported file while it changes the file. A shared lock on the
# mount then waits or is refused, so sqlite3 returns no uncommitted rows. With trigger=0, sqlite3 opens the node's own
# path.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export"
python3 - << 'END' &
import sqlite3, time
database = sqlite3.connect("export/results.db", isolation_level=None)
database.executescript("""PRAGMA journal_mode=MEMORY; CREATE TABLE results(value, padding);
  WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 10000)
  INSERT INTO results SELECT 0, zeroblob(1000) FROM numbers;
  BEGIN; UPDATE results SET value = 1;""")
open("is_in_transaction", "w").close()
time.sleep(60)
END
wait_until test -e is_in_transaction
path=export/results.db
if ((trigger)); then path=mnt/nodes/sim0/files/data/results.db; fi
run_command python3 -c 'import sqlite3, sys
database = sqlite3.connect(f"file:{sys.argv[1]}?mode=ro", timeout=0, uri=True)
print(*database.execute("SELECT sum(value) FROM results").fetchone())' $path
((exit_status != 0)) || expect_equal 'sum of the committed rows' 0 "$output"
