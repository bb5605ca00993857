#!/usr/bin/env python3
"""KNOWN-4, KNOWN-5 and LEDGER-5 (G8): one running signer must keep an outdated ledger from replacing final blocks.

Every replica is restored from a backup and rebooted, while one of four signers keeps running.
--former-machine returns the replicas to the machines of the backups instead, whose watermarks match them. --single runs one replica.
--late pauses that signer until 30 s after the replicas' start.
--none stops that signer too. --control also waives the reports, so it shows that the script detects a replacement.
"""
import os
import signal
import sys
import time

from ledger_harness import Cluster, fetch_block_hash, fetch_json
from script_support import IS_CONTROL, JsonObject, exit_with_verdict, wait_until

# No timeout of a resume exceeds 60 s.
OBSERVATION_SECONDS = 75
PAUSE_SECONDS = 30
IS_LATE = "--late" in sys.argv and not IS_CONTROL
HAS_SURVIVOR = "--none" not in sys.argv and not IS_CONTROL
RETURNS_TO_FORMER_MACHINE = "--former-machine" in sys.argv
indexes = range(1 if "--single" in sys.argv else 3)
cluster = Cluster(len(indexes), ["--block-interval", "500ms"])
cluster.init_exchange_ledger()
cluster.start_replicas()
assert wait_until(cluster.get_height, OBSERVATION_SECONDS), "the ledger produces no blocks"
cluster.start_exchange(cluster.urls)
assert wait_until(lambda: os.path.exists(cluster.join_path("node0", "data", "ledger-heads.json")), 30), "node 0 saved no heads"
for index in indexes:
    cluster.stop_replica(index)
    cluster.copy_directory(f"ledger{index}", f"backup{index}")
    cluster.copy_directory(f"watermark{index}", f"former_watermark{index}")
for index in indexes:
    cluster.clear_watermark(index)
cluster.start_replicas()
height = cluster.get_height() + 1
assert wait_until(lambda: fetch_json(cluster.node_urls[0] + "/v1/status").get("final_height", 0) >= height, OBSERVATION_SECONDS), \
    f"block {height} is not final"
original = wait_until(lambda: fetch_block_hash(cluster.urls[0], height), 30)
for node_index in range(1 if HAS_SURVIVOR else 0, 4):
    cluster.stop_process(f"node{node_index}", signal.SIGKILL)
if IS_LATE:
    cluster.processes["node0"].send_signal(signal.SIGSTOP)
for index in indexes:
    cluster.stop_replica(index, signal.SIGKILL)
for index in indexes:
    cluster.copy_directory(f"backup{index}", f"ledger{index}")
    cluster.clear_watermark(index)
    if IS_CONTROL:
        cluster.run_cli("ledger", "recover", "--dir", f"ledger{index}", "--watermark-dir", f"watermark{index}", "--replica-index", str(index),
                        "--without-nodes")
for index in indexes:
    cluster.start_replica(index, f"former_watermark{index}" if RETURNS_TO_FORMER_MACHINE else None)
if IS_LATE:
    time.sleep(PAUSE_SECONDS)
    cluster.processes["node0"].send_signal(signal.SIGCONT)


def fetch_proposal() -> JsonObject:
    return fetch_json(cluster.urls[0] + "/v1/resume")


wait_until(lambda: cluster.get_height() >= height or fetch_proposal().get("objection"), OBSERVATION_SECONDS)
if cluster.get_height() >= height:
    exit_with_verdict(True, f"final block {height} with hash {original} was signed again")
status = fetch_proposal()
assert status.get("proposal") and bool(status.get("objection")) == HAS_SURVIVOR, f"the ledger neither continued nor waits as expected: {status}"
exit_with_verdict(False, f"the ledger waits before block {height}: {status.get('objection', 'no signer has reported')}")
