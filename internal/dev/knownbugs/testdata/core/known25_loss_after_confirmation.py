#!/usr/bin/env python3
"""KNOWN-25 (P6, B8): keys that are lost between an election's confirmation and its execution freeze custody.

One of 11 equal signers leaves. Three others lose their keys after the rotation is sealed and before it executes. The remaining 8 are a
threshold of the set in force, and sign the rotation; the 7 that stay are no threshold of the new set. --control loses the keys first.
"""
from cluster import Cluster
from script_support import IS_CONTROL, JsonObject, exit_with_verdict, wait_until

cluster = Cluster(node_count=11, block_interval="1s", parameters=["signers_min=10"])


def get_custody_account() -> JsonObject:
    return cluster.get_ledger_json(f"/v1/accounts/{cluster.custody}")


def destroy_nodes() -> None:
    for index in (7, 8, 9):
        cluster.stop_process(f"node{index}")


cluster.send_command("trader0", "deposit", 10, "COIN")
first_version: int = get_custody_account()["authority_version"]
if IS_CONTROL:
    destroy_nodes()
cluster.send_command("owner10", "operator", "leave", "--wait", "submitted")
if not IS_CONTROL:
    assert wait_until(lambda: cluster.get_json("/v1/signers").get("pending"), 30), "no rotation was sealed"
    destroy_nodes()
cluster.wait_blocks(5)
cluster.send_command("trader0", "withdraw", 5, "COIN", "--wait", "submitted", check=False)
cluster.wait_blocks(15)
account = get_custody_account()
assert IS_CONTROL or account["authority_version"] > first_version, "the rotation did not execute"
exit_with_verdict(account["balances"]["COIN"] == 10_000, f"with 3 of 11 keys lost, custody holds {account['balances']['COIN']} base units, expected 5000")
