#!/usr/bin/env python3
"""PUSH-700 (N13, N6): an unregistered node must not supply blocks to a signer, nor halt it.

A backup of the ledger runs as a separate replica, and a node with an unregistered key follows it. The producer key in that backup
has been retired by a handover. One signer has no ledger link for 25 s, and then gets it back.
By default that signer keeps running, and is also cut off from the other signers from before the handover.
--wiped: it sees the handover, and restarts with an empty data/. --with-peers: it reaches the other signers throughout.
--no-handover: the backup has the current key. --frozen: its branch stops growing before the signer restarts.
--control leaves out the unregistered node.
"""
import json
import os
import shutil
import sys
import time

from cluster import POLL_SECONDS, Cluster
from script_support import BINARY, IS_CONTROL, JsonObject, exit_with_verdict, log_event, run_command, wait_until

IS_WIPED, SIGNER, SPARE_HOST = "--wiped" in sys.argv, "node3", "gateway0"
cluster = Cluster(gateway_count=1, interval="1s")
cluster.gateways = []
cluster.start_all()
cluster.wait_for_height(5)
unreachable_hosts = cluster.replicas + ([] if "--with-peers" in sys.argv else cluster.nodes)


def get_summary(name: str) -> JsonObject:
    return {key: value for key, value in cluster.get_json(name, "/v1/status").items() if key in ("state", "height", "halt", "final_height")}


def start_backup(interval: str) -> None:
    cluster.start_command("backup", "ip", "netns", "exec", SPARE_HOST, BINARY, "ledger", "run", "--dir", "backup", "--listen", "0.0.0.0:8600",
                          "--block-interval", interval, "--watermark-dir", "/dev/shm/backup")


if not IS_WIPED:
    cluster.drop_traffic(SIGNER, unreachable_hosts)
cluster.wait_for_height(cluster.get_height() + 3)
run_command("ip", "netns", "exec", "ledger0", BINARY, "ledger", "backup", "--dir", "ledger0", "--to", "backup", directory=cluster.directory)
if "--no-handover" not in sys.argv:
    cluster.run_cli("key", "new", "--key", "next.key")
    public_key = json.loads(cluster.run_cli("key", "show", "--key", "next.key", "--json"))["public_key"]
    for name in cluster.replicas:
        shutil.copy(cluster.join_path("next.key"), cluster.join_path(name, "producer-next.key"))
    for index in range(3):
        cluster.run_cli("ledger", "handover", "approve", public_key, "--key", f"net/nodes/{index}/signing.key",
                        "--ledger", cluster.get_url("ledger0"), "--output", f"approval{index}.json")
    log_event(cluster.run_cli("ledger", "handover", "run", "--dir", "ledger0", "--ledger", cluster.get_url("ledger0"), *[f"approval{index}.json" for index in range(3)]))
cluster.wait_for_height(cluster.get_height() + 4)

os.makedirs("/dev/shm/backup")
cluster.drop_traffic(SPARE_HOST, cluster.replicas)
log_event(cluster.run_cli("ledger", "recover", "--dir", "backup", "--without-nodes", "--reset-replicas", "--watermark-dir", "/dev/shm/backup"))
start_backup("1s")
backup_url = f"http://{cluster.addresses[SPARE_HOST]}:8600"
cluster.run_cli("node", "init", "--dir", "unregistered", "--ledger", backup_url, "--api-listen", "0.0.0.0:8700",
                "--peer-listen", cluster.addresses[SPARE_HOST] + ":8901")
shutil.copy(cluster.join_path("net/genesis.json"), cluster.join_path("unregistered"))
if not IS_CONTROL:
    cluster.start_command("unregistered", "ip", "netns", "exec", SPARE_HOST, BINARY, "node", "run", "--dir", "unregistered")
    assert wait_until(lambda: get_summary(SPARE_HOST).get("height", 0) > 20, 60, POLL_SECONDS), cluster.read_log("backup")[-1500:] + cluster.read_log("unregistered")[-1500:]
if "--frozen" in sys.argv:
    cluster.stop_process("backup")
    start_backup("1h")
    time.sleep(3)
if IS_WIPED:
    cluster.stop_process(SIGNER)
    shutil.rmtree(cluster.join_path("net/nodes/3/data"))
    cluster.drop_traffic(SIGNER, unreachable_hosts)
    cluster.start_host(SIGNER)
time.sleep(25)
log_event("without a link:", get_summary(SIGNER), "unregistered node:", get_summary(SPARE_HOST), "ledger:", cluster.get_height())
run_command("ip", "netns", "exec", SIGNER, "nft", "delete", "table", "ip", "fault")
height = cluster.get_height() + 8
halt_path = cluster.join_path("net/nodes/3/data/halt.json")
assert wait_until(lambda: os.path.exists(halt_path) or get_summary(SIGNER).get("height", 0) >= height, 120, POLL_SECONDS), cluster.read_log(SIGNER)[-1500:]
exit_with_verdict(os.path.exists(halt_path), f"with its link back, the signer has {get_summary(SIGNER)}, and the ledger height {cluster.get_height()}")
