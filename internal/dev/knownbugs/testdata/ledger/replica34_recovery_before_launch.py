#!/usr/bin/env python3
"""REPLICA-34 (G8): `ledger recover` without a flag must not let a backup from before the launch replace the signers' final blocks.

The nodes are stopped meanwhile, and their disks are intact. --control takes the backup after the launch.
--restore runs `ledger restore` instead, from a mirror that has stopped at that time.
"""
import os
import shutil
import signal
import sys

from ledger_harness import Cluster, fetch_block_hash
from script_support import BINARY, IS_CONTROL, exit_with_verdict, log_event, wait_until

OBSERVATION_SECONDS = 60
IS_RESTORE = "--restore" in sys.argv
cluster = Cluster(1, ["--block-interval", "200ms"])
cluster.init_exchange_ledger()
cluster.start_replicas()
url = cluster.urls[0]


def update_mirror() -> None:
    mirror_url, height_min = f"http://127.0.0.1:{cluster.base_port + 39}", cluster.get_height()
    cluster.start_command("mirror", BINARY, "ledger", "mirror", "--dir", "mirror", "--ledger", url, "--listen", mirror_url[7:])
    assert wait_until(lambda: fetch_block_hash(mirror_url, height_min) and os.path.exists(cluster.join_path("mirror", "genesis-state")), OBSERVATION_SECONDS)
    cluster.stop_process("mirror", signal.SIGTERM)


def back_up_replica() -> None:
    if IS_RESTORE:
        update_mirror()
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
cluster.clear_watermark(0)
if IS_RESTORE:
    shutil.rmtree(cluster.join_path("ledger0"))
    os.mkdir(cluster.join_path("ledger0"))
    shutil.copy(cluster.join_path("backup", "producer.key"), cluster.join_path("ledger0"))
    cluster.run_cli("ledger", "restore", "--dir", "ledger0", "--watermark-dir", "watermark0", "--from", "mirror")
else:
    cluster.copy_directory("backup", "ledger0")
    log_event(cluster.run_cli_unchecked("ledger", "recover", "--dir", "ledger0", "--watermark-dir", "watermark0"))
cluster.start_replica(0)
replacement = wait_until(lambda: fetch_block_hash(url, height + 2) and fetch_block_hash(url, height), OBSERVATION_SECONDS)
if replacement and replacement != original:
    exit_with_verdict(True, f"final block {height} changed from {original[:12]} to {replacement[:12]}")
exit_with_verdict(False, "the replica replaced no final block")
