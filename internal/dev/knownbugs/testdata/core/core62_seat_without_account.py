#!/usr/bin/env python3
"""CORE-62 (X19): a candidate whose signing key has no ledger account cannot send heartbeats, and must get no seat.

The owner sends Bond and Set signing key as docs/protocol.md specifies, without the transfer that `operator bond` adds.
--control creates the signing key's account.
"""
import shutil

from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import encode_exchange_operation, encode_uint

BOND = 10000
cluster = Cluster(block_interval="500ms")
owner = cluster.create_local_operator(4, BOND)
shutil.copy(cluster.join_path("genesis.json"), cluster.join_path("node4"))
cluster.send_command("trader0", "transfer", BOND, "KAL", owner)
cluster.send_command("trader0", "transfer", 1, "COIN", owner)
proof = cluster.read_json("proof4.json")
operations = [encode_exchange_operation(16, encode_uint(BOND * 1000)), encode_exchange_operation(18, bytes.fromhex(proof["signing_key"] + proof["proof"]))]
cluster.submit_transactions([cluster.sign_transaction("owner4", 0, 0, operations)])
if IS_CONTROL:
    cluster.send_command("trader0", "transfer", 1, "COIN", cluster.run_cli("key", "show", "--key", "node4/signing.key", "--address"))
cluster.wait_blocks(4)
cluster.start_node(4)
for index in range(3):
    cluster.send_command(f"owner{index}", "operator", "approve", owner, "--bond", BOND)
cluster.wait_blocks(45)
operator = cluster.get_json(f"/v1/operators/{owner}")["operator"]
exit_with_verdict(operator["is_signer"] and operator["health"] == "silent", f"the candidate is {operator['standing']['code']} and {operator['health']}")
