#!/usr/bin/env python3
"""NODE-82 (N2): a node with an empty data/ must reach the recovered branch, also while its peers are live on the abandoned one.

After a recovery that abandons blocks, node 0 is emptied and started three times. --control stops the other nodes first.
--moved-ledger gives the recovered ledger an address that only node 0 knows. --before-ledger starts node 0 once, before the ledger.
"""
import os
import shutil
import signal
import sys
import time

from script_support import BINARY, IS_CONTROL, enter_namespaces, exit_with_verdict, log_event, run_command, wait_until

enter_namespaces()
from cluster import Cluster

run_command("ip", "link", "set", "lo", "up")
run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
cluster = Cluster(block_interval="100ms", parameters=["snapshot_interval_blocks=50"])


def start_ledger(block_interval: str) -> None:
    cluster.start_command("ledger", BINARY, "ledger", "run", "--dir", "ledger", "--listen", cluster.ledger_url[7:], "--block-interval", block_interval)


def get_ledger_height() -> int:
    return int(cluster.get_ledger_json("/v1/info").get("head", {}).get("height", 0))


def wait_for_outcome(height_min: int) -> None:
    """Returns once node 0 has halted, or is live at height_min or above, or after 60 s."""
    wait_until(lambda: (status := cluster.get_status()).get("state") == "halted" or (status.get("state") == "live" and status["height"] >= height_min), 60, 0.5)


# These 6 MB make a replay from the genesis take longer than a snapshot's download, as on any older chain.
for _ in range(50):
    cluster.submit_transactions([cluster.sign_transaction("trader0", 3, 0, [b"\2\xa0\x1f" + os.urandom(4000) for _ in range(30)])])
    time.sleep(0.1)
cluster.send_command("trader0", "deposit", 100, "COIN")
cluster.stop_process("ledger", signal.SIGTERM)
shutil.copytree(cluster.join_path("ledger"), cluster.join_path("backup"))
start_ledger("100ms")
cluster.wait_blocks(5)
cluster.send_command("trader0", "deposit", 777, "COIN")
cluster.wait_blocks(140)
cluster.stop_process("ledger")
shutil.rmtree(cluster.join_path("ledger"))
os.rename(cluster.join_path("backup"), cluster.join_path("ledger"))
cluster.run_cli("ledger", "recover", "--dir", "ledger", "--abandon-lost-blocks")
if "--moved-ledger" in sys.argv:
    previous_url, cluster.ledger_url = cluster.ledger_url, cluster.ledger_url.replace("127.0.0.1", "127.0.0.2")
    with open(cluster.join_path("node0", "node.toml")) as file:
        settings = file.read()
    with open(cluster.join_path("node0", "node.toml"), "w") as file:
        file.write(settings.replace(previous_url, cluster.ledger_url))
if "--before-ledger" in sys.argv:
    abandoned_height = cluster.get_status()["final_height"]
    for index in (0, 1, 2, 3) if IS_CONTROL else (0,):
        cluster.stop_process(f"node{index}")
    shutil.rmtree(cluster.join_path("node0", "data"))
    cluster.start_node(0)
    assert IS_CONTROL or wait_until(lambda: cluster.get_status().get("height", 0) >= abandoned_height, 120), "node 0 did not copy its peers' blocks"
    start_ledger("1s")
    assert wait_until(get_ledger_height, 60), "the recovered ledger did not start"
    wait_until(lambda: cluster.get_status().get("state") == "halted" or 0 < cluster.get_status().get("height", 0) <= get_ledger_height(), 60, 0.5)
    status = cluster.get_status()
    exit_with_verdict(status["state"] == "halted" or status["height"] > get_ledger_height(),
                      f"the emptied node is {status['state']} at {status['height']}, and the ledger is at {get_ledger_height()}")
start_ledger("1s")
recovered_height = wait_until(get_ledger_height, 60) or 0
assert recovered_height and wait_until(lambda: get_ledger_height() >= recovered_height + 2, 60), "the recovered ledger produced no 2 blocks"
if IS_CONTROL:
    for index in (1, 2, 3):
        cluster.stop_process(f"node{index}")
run_command("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "20mbit", "burst", "256kb", "latency", "50ms")

failure_count = 0
for _ in range(3):
    cluster.stop_process("node0")
    shutil.rmtree(cluster.join_path("node0", "data"))
    os.remove(cluster.join_path("node0.log"))
    cluster.start_node(0)
    wait_for_outcome(get_ledger_height() + 15)
    status = cluster.get_status()
    balance = cluster.run_cli_unchecked("balance", "--key", "trader0.key", "--node", cluster.node_urls[0]).stdout if status["state"] != "syncing" else ""
    log_event(f"the ledger is at {cluster.get_ledger_json('/v1/info')['head']['height']}; the wiped node is {status['state']} at {status['height']},",
              f"stale={status.get('stale', False)}", status.get("detail", ""), balance.splitlines()[2:3])
    failure_count += status["state"] != "live" or status["ledger_height"] > get_ledger_height() or "877.000" in balance
exit_with_verdict(failure_count > 0, f"{failure_count} of 3 starts with an empty data/ did not reach the recovered branch")
