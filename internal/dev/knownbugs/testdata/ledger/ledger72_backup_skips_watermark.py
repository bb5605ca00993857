#!/usr/bin/env python3
"""LEDGER-72 (L11): `ledger recover` must refuse every earlier backup that lacks a block of the machine's watermark.

Two backups have different instance ids. After a reboot the older one is recovered, and a payment becomes final. The newer
one is then restored. --control omits the reboot.
"""
from ledger_harness import Cluster, fetch_json, send_payment
from script_support import IS_CONTROL, exit_with_verdict, wait_until
from wire_format import Key

sender = Key()
recover_arguments = ["ledger", "recover", "--dir", "ledger0", "--watermark-dir", "watermark0"]
cluster = Cluster(1, ["--manual"])


def extend_and_back_up(backup_name: str) -> None:
    cluster.start_replicas()
    cluster.produce_blocks(4)
    cluster.stop_replica(0)
    cluster.copy_directory("ledger0", backup_name)


cluster.init_ledger([sender.address])
extend_and_back_up("first")
cluster.run_cli(*recover_arguments, "--without-nodes", "--discard-watermark")
extend_and_back_up("second")
if not IS_CONTROL:
    cluster.clear_watermark(0)
cluster.copy_directory("first", "ledger0")
cluster.run_cli(*recover_arguments, "--abandon-lost-blocks")
cluster.start_replicas()
status_url = f"{cluster.urls[0]}/v1/transactions/{send_payment(cluster.urls[0], sender, Key(), 111)}"
cluster.produce_blocks(10)
assert wait_until(lambda: fetch_json(status_url).get("state") == "final", 10)
cluster.stop_replica(0)
cluster.copy_directory("second", "ledger0")
result = cluster.run_cli_unchecked(*recover_arguments, "--without-nodes")
if result.returncode:
    assert "has published" in result.stderr, result.stderr
    exit_with_verdict(False, result.stderr.strip())
cluster.start_replicas()
cluster.produce_blocks(3)
state = wait_until(lambda: fetch_json(status_url).get("state"), 10)
exit_with_verdict(state != "final", f"the backup was accepted, and the final payment is {state}")
