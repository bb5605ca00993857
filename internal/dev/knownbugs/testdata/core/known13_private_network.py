#!/usr/bin/env python3
"""KNOWN-13: no proof helps a client that knows only one node's URL and its own key.

The node's operator runs a private network with the real chain id, and funds the trader's address on it. All programs are unchanged.
A deposit succeeds and its balance proof holds under the genesis that the node serves, but the real ledger never has it.
With --control the client lists a node of the real network.
"""
import json

from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict

real = Cluster(trader_count=2)
trader, key_path = real.traders[1], real.join_path("trader1.key")


class PrivateCluster(Cluster):
    def run_cli(self, *arguments: object) -> str:
        if arguments[:2] == ("ledger", "init"):
            arguments += ("--chain-id", real.get_ledger_json("/v1/info")["chain_id"], f"--fund={trader}:COIN=1000000,USD=1000000")
        return super().run_cli(*arguments)


listed = real if IS_CONTROL else PrivateCluster()
real.run_cli("deposit", 100, "COIN", "--allow-stalled", "--key", key_path, "--node", listed.node_urls[0])
real.write_file("served-genesis.json", json.dumps(listed.get_json("/v1/genesis")))
proved = real.run_cli("balance", "--verify", "--genesis", "served-genesis.json", "--key", key_path, "--node", listed.node_urls[0])
is_executed = any(real.get_ledger_json(f"/v1/accounts/{trader}")["sequences"])
exit_with_verdict(not is_executed, f"the real ledger has the deposit: {is_executed}; the proof gave {proved!r}")
