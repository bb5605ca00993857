#!/usr/bin/env python3
"""LEDGER-72: `ledger recover` must refuse a single replica's backup that lacks a block of the machine's watermark.

The backup precedes a recovery with --abandon-lost-blocks. --control takes it after that recovery.
"""
from ledger_harness import Cluster, fetch_json, sign_transaction, submit_transactions
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import Key, encode_transfer

sender = Key()
recover_arguments = ["ledger", "recover", "--dir", "ledger0", "--watermark-dir", "watermark0"]
cluster = Cluster(1, ["--manual"])
cluster.init_ledger([sender.address])
cluster.start_replicas()
cluster.produce_blocks(4)
cluster.stop_replica(0)
cluster.copy_directory("ledger0", "backup")
cluster.run_cli(*recover_arguments, "--abandon-lost-blocks")
if IS_CONTROL:
    cluster.copy_directory("ledger0", "backup")
cluster.start_replicas()
[(transaction_id, code)] = submit_transactions(cluster.urls[0], sign_transaction(sender, [encode_transfer(Key().address_bytes, 111)]))
assert code == "accepted", code
status_url = f"{cluster.urls[0]}/v1/transactions/{transaction_id}"
cluster.produce_blocks(10)
assert fetch_json(status_url)["state"] == "final"
cluster.stop_replica(0)
cluster.copy_directory("backup", "ledger0")
result = cluster.run_cli_unchecked(*recover_arguments, "--without-nodes")
if result.returncode:
    assert "has published" in result.stderr, result.stderr
    exit_with_verdict(False, result.stderr.strip())
cluster.start_replicas()
cluster.produce_blocks(3)
state = fetch_json(status_url)["state"]
exit_with_verdict(state != "final", f"the backup was accepted, and the final payment is {state}")
