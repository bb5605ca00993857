#!/usr/bin/env python3
"""REPLICA-34 (G8): `ledger recover` without a flag must not let a backup from before the launch replace the signers' final blocks.

The nodes are stopped meanwhile, and their disks are intact. --control takes the backup after the launch.
"""
import signal

from ledger_harness import Cluster, fetch_block_hash
from script_support import IS_CONTROL, exit_with_verdict, log_event, wait_until

OBSERVATION_SECONDS = 60
cluster = Cluster(1, ["--block-interval", "200ms"])
cluster.init_exchange_ledger()
cluster.start_replicas()
url = cluster.urls[0]


def back_up_replica() -> None:
    cluster.stop_replica(0)
    cluster.copy_directory("ledger0", "backup")
    cluster.start_replicas()


assert wait_until(lambda: cluster.get_height() >= 5, OBSERVATION_SECONDS), "the ledger produces no blocks"
back_up_replica()
cluster.start_exchange([url])
if IS_CONTROL:
    back_up_replica()
height = cluster.get_height() + 3
assert wait_until(lambda: cluster.get_height() >= height + 10, OBSERVATION_SECONDS), f"block {height} is not final"
original = fetch_block_hash(url, height)
assert original, f"block {height} is not served"
for name in cluster.processes:
    cluster.stop_process(name, signal.SIGTERM)
cluster.copy_directory("backup", "ledger0")
cluster.clear_watermark(0)
log_event(cluster.run_cli_unchecked("ledger", "recover", "--dir", "ledger0", "--watermark-dir", "watermark0"))
cluster.start_replica(0)
replacement = wait_until(lambda: fetch_block_hash(url, height + 2) and fetch_block_hash(url, height), OBSERVATION_SECONDS)
if replacement and replacement != original:
    exit_with_verdict(True, f"final block {height} changed from {original[:12]} to {replacement[:12]}")
exit_with_verdict(False, "the replica replaced no final block")
