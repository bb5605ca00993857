#!/usr/bin/env python3
"""CORE-33 (X19): a filler excludes the heartbeats of an approved candidate, which therefore gets no seat.

filler.go fills blocks of 512 KiB from 303 accounts with 90.3 COIN together. The candidate must be seated within 30 blocks.
--control gives its signing key 10 COIN. Needs Go.
"""
import os
import shutil
import subprocess

from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict, fetch_bytes
from wire_format import decode_address, encode_transfer

cluster = Cluster(block_interval="1s", ledger_flags=["--block-bytes-max", "524288"])
filler_binary = f"{cluster.directory}/filler"
subprocess.run(["go", "build", "-o", filler_binary, "filler.go"], cwd=os.path.dirname(os.path.abspath(__file__)), check=True)
rows = [line.split() for line in subprocess.check_output([filler_binary, "accounts"], text=True).splitlines()]
transfers = [encode_transfer(decode_address(address), int(balance)) for address, balance in rows]
cluster.submit_transactions([cluster.sign_transaction("trader0", 0, 0, transfers)])
cluster.wait_blocks(2)
index = 4
owner = cluster.create_local_operator(index, 5000)
shutil.copy(cluster.join_path("genesis.json"), cluster.join_path(f"node{index}"))
cluster.send_command("trader0", "transfer", 5000, "KAL", owner)
cluster.send_command("trader0", "transfer", 1, "COIN", owner)
if IS_CONTROL:
    cluster.send_command("trader0", "transfer", 10, "COIN", cluster.run_cli("key", "show", "--key", f"node{index}/signing.key", "--address"))
cluster.send_command(f"owner{index}", "operator", "bond", 5000, "--proof", f"proof{index}.json")
for voter_index in range(3):
    cluster.send_command(f"owner{voter_index}", "operator", "approve", owner, "--bond", 5000)
cluster.start_command("filler", filler_binary, cluster.ledger_url)
cluster.wait_blocks(8)
first_height: int = cluster.get_status()["height"]
cluster.start_node(index)
cluster.wait_blocks(30)
for height in range(first_height, first_height + 30):
    byte_count = len(fetch_bytes(f"{cluster.ledger_url}/v1/blocks/{height}", 10)[1])
    assert byte_count > 500_000, f"the filler was too slow: block {height} has {byte_count} bytes, expected over 500,000"
assert cluster.get_status(index).get("state") == "live", "the candidate's node is not live"
signer_count: int = cluster.get_json("/v1/signers")["active"]["signer_count"]
health = cluster.get_json(f"/v1/operators/{owner}")["operator"]["health"]
exit_with_verdict(signer_count == 4, f"after 30 blocks the candidate is {health}, and the set has {signer_count} signers")
