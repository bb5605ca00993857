#!/usr/bin/env python3
"""KNOWN-15 (G4): payouts must continue through an operator that has the only ledger connection.

Three signers of four are down while the fourth operator replaces its lost key and moves to another port. They return without a
ledger connection. Trigger: they lack the block with the new key. --control stops them only after that block.
--one-link then gives one of them its ledger connection back, which must end the outage.
"""
import shutil
import sys

from cluster import POLL_SECONDS, Cluster
from script_support import BINARY, IS_CONTROL, exit_with_verdict, run_command, wait_until

cluster = Cluster(gateway_count=1, interval="1s").start_all()
relayed_nodes: list[str] = cluster.nodes[1:]
address: str = cluster.create_key("trader.key")
cluster.require_client("trader.key", ["gateway0"], "faucet", "--wait", "included")
cluster.require_client("trader.key", ["gateway0"], "deposit", 500, "COIN")
for name in ["node0"] + ([] if IS_CONTROL else relayed_nodes):
    cluster.stop_process(name)

cluster.run_cli("node", "init", "--dir", "moved", "--ledger", cluster.get_url("ledger0"), "--peer-listen", cluster.addresses["node0"] + ":8901")
shutil.copy(f"{cluster.directory}/net/genesis.json", f"{cluster.directory}/moved")
owner: str = cluster.run_cli("key", "show", "--key", "net/nodes/0/owner.key", "--address")
cluster.run_cli("operator", "key-proof", "--dir", "moved", "--owner", owner, "--output", "proof.json")
cluster.require_client("net/nodes/0/owner.key", ["gateway0"], "faucet", "--wait", "included")
cluster.require_client("net/nodes/0/owner.key", ["gateway0"], "operator", "replace-key", "--proof", "proof.json")
cluster.start_command("moved", "ip", "netns", "exec", "node0", BINARY, "node", "run", "--dir", "moved")
cluster.wait_for_height(cluster.get_height() + 6)

for name in relayed_nodes:
    cluster.drop_traffic(name, cluster.replicas)
    if not IS_CONTROL:
        cluster.start_host(name)
assert wait_until(lambda: all(cluster.get_json(name, "/v1/status") for name in relayed_nodes), 60, POLL_SECONDS), "the signers did not start"
if "--one-link" in sys.argv:
    cluster.wait_for_height(cluster.get_height() + 10)
    run_command("ip", "netns", "exec", relayed_nodes[0], "nft", "delete", "table", "ip", "fault")
status, _ = cluster.run_client("trader.key", ["gateway0"], "withdraw", 1, "COIN", "--timeout", "30s")
assert cluster.processes["moved"].poll() is None, "the moved node has exited"
heights: list[int] = [cluster.get_json(name, "/v1/status")["height"] for name in relayed_nodes]
exit_with_verdict(status != 0, f"the withdrawal exited with {status}; the ledger has height {cluster.get_height()} and the signers {heights}")
