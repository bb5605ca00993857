#!/usr/bin/env python3
"""NODE-82 (G4): emptied signers that start together with the recovered ledger must not follow one running peer's abandoned branch.

Node 3 keeps running with its old data/ and a working ledger link. Nodes 0 to 2 are emptied and started right after the ledger.
--nodes-first starts them before the ledger. --delay=S starts them S seconds after it. --control is --delay=15.
"""
import os
import shutil
import signal
import sys
import time
from functools import partial

from script_support import BINARY, IS_CONTROL, enter_namespaces, exit_with_verdict, fetch_bytes, log_event, run_command, wait_until

enter_namespaces()
from cluster import Cluster

run_command("ip", "link", "set", "lo", "up")
run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
cluster = Cluster(block_interval="100ms", parameters=["snapshot_interval_blocks=50"])
delay_seconds = next((float(argument[8:]) for argument in sys.argv if argument.startswith("--delay=")), 15 * IS_CONTROL)
trader_flags = ["--key", "trader0.key", "--node", cluster.node_urls[0]]


def start_ledger(block_interval: str) -> None:
    cluster.start_command("ledger", BINARY, "ledger", "run", "--dir", "ledger", "--listen", cluster.ledger_url[7:], "--block-interval", block_interval)


def has_all_peers(node_url: str) -> bool:
    return b"\nkaldera_peers_connected 3\n" in fetch_bytes(node_url + "/metrics", 10)[1]


cluster.send_command("trader0", "deposit", 100, "COIN")
cluster.stop_process("ledger", signal.SIGTERM)
shutil.copytree(cluster.join_path("ledger"), cluster.join_path("backup"))
start_ledger("100ms")
cluster.wait_blocks(5)
cluster.send_command("trader0", "deposit", 777, "COIN")
cluster.wait_blocks(150)
cluster.stop_process("ledger")
for index in range(3):
    cluster.stop_process(f"node{index}", signal.SIGTERM)
    shutil.rmtree(cluster.join_path(f"node{index}", "data"))
    os.remove(cluster.join_path(f"node{index}.log"))
shutil.rmtree(cluster.join_path("ledger"))
os.rename(cluster.join_path("backup"), cluster.join_path("ledger"))
cluster.run_cli("ledger", "recover", "--dir", "ledger", "--abandon-lost-blocks")
if "--nodes-first" not in sys.argv:
    start_ledger("3s")
    time.sleep(delay_seconds)
for index in range(3):
    cluster.start_node(index)
if "--nodes-first" in sys.argv:
    for url in cluster.node_urls[:3]:
        assert wait_until(partial(has_all_peers, url), 60, 0.5), f"{url} did not connect to all peers"
    wait_until(lambda: cluster.get_status().get("height") == cluster.get_status(3).get("height"), 5)  # A correct node never gets there.
    start_ledger("3s")
wait_until(lambda: all(cluster.get_status(index).get("state") == "live" for index in range(3)), 60, 0.5)
start_head = cluster.get_ledger_json("/v1/info").get("head")
assert wait_until(lambda: cluster.get_ledger_json("/v1/info").get("head") not in (None, start_head), 60), "the recovered ledger produced no block"
result = cluster.run_cli_unchecked("withdraw", 10, "COIN", *trader_flags, "--timeout", "25s")
log_event(result.stdout + result.stderr[-300:])
log_event(cluster.run_cli_unchecked("balance", *trader_flags).stdout.splitlines()[:3], "ledger:", cluster.get_ledger_json("/v1/info")["head"]["height"])
for index in range(4):
    status = cluster.get_status(index)
    log_event(f"node {index}:", {name: status.get(name) for name in ("state", "height", "ledger_height", "stale", "detail")})
with open(cluster.join_path("node0.log")) as log:
    print(log.read()[:2500])
exit_with_verdict(result.returncode != 0, f"a withdrawal was {'not ' * (result.returncode != 0)}paid within 25 s")
