#!/usr/bin/env python3
"""TOOL-400: `ledger backup` on a full disk must end with an error message, and remove its partial directory.

--control gives the disk enough space.
"""
import os

from script_support import IS_CONTROL, enter_namespaces, exit_with_verdict, log_event, run_command, wait_until

enter_namespaces()
from ledger_harness import Cluster, fetch_json, sign_transaction, submit_transactions
from wire_format import Key, encode_bytes

run_command("ip", "link", "set", "lo", "up")
sender, cluster = Key(), Cluster(1, ["--block-interval", "100ms"])
cluster.init_ledger([sender.address])
cluster.start_replicas()
url = cluster.urls[0]
for sequence in range(40):  # These are 4.8 MB.
    [(transaction_id, code)] = submit_transactions(url, sign_transaction(sender, [b"\2" + encode_bytes(os.urandom(4000)) for _ in range(30)], sequence))
    assert code == "accepted", code
    assert wait_until(lambda: "height" in fetch_json(f"{url}/v1/transactions/{transaction_id}"), 60), f"transaction {sequence} is in no block"
disk_path = cluster.join_path("disk")
os.mkdir(disk_path)
run_command("mount", "-t", "tmpfs", "-o", "size=" + ("1g" if IS_CONTROL else "1m"), "tmpfs", disk_path)
result = cluster.run_cli_unchecked("ledger", "backup", "--dir", "ledger0", "--to", "disk/backup", "--ledger", url)
names = os.listdir(disk_path)
run_command("umount", disk_path)
log_event(result.stderr[:500])
assert (result.returncode == 0) == IS_CONTROL, f"the backup exited with {result.returncode}"
exit_with_verdict(any(".partial-" in name for name in names), f"the backup exited with {result.returncode}, and left {names}")
