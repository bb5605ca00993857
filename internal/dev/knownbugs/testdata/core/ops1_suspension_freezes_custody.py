#!/usr/bin/env python3
"""OPS-1 (P6): under rules version 3, a suspension removes a key that exists and keeps lost ones, so custody freezes.

A signer with 9.6% of the weight is paused. Two signers with 9.3% each lose their keys, which seals its suspension. A third loses its key
before the rotation executes. The keys that exist are 72.1% of the weight. --control starts with rules version 4.
"""
import signal

from cluster import Cluster
from script_support import IS_CONTROL, JsonObject, exit_with_verdict, wait_until

PAUSED_INDEX, LOST_INDEXES = 5, (6, 7, 8)
cluster = Cluster(bonds=(6250,) * 5 + (4800,) + (4650,) * 3, block_interval="500ms",
                  parameters=[f"rules_version={4 if IS_CONTROL else 3}", "silence_blocks=50"])


def get_custody_account() -> JsonObject:
    return cluster.get_ledger_json(f"/v1/accounts/{cluster.custody}")


cluster.send_command("trader0", "deposit", 10, "COIN")
first_version: int = get_custody_account()["authority_version"]
lost_keys = {cluster.get_status(index)["signing_key"] for index in LOST_INDEXES}
cluster.processes[f"node{PAUSED_INDEX}"].send_signal(signal.SIGSTOP)
cluster.wait_blocks(40)  # A suspension needs a silence of over 50 blocks.
for index in LOST_INDEXES[:2]:
    cluster.stop_process(f"node{index}")
cluster.wait_blocks(13)  # Every heartbeat of the first two is now older than the last one of the third.
cluster.stop_process(f"node{LOST_INDEXES[2]}")
assert wait_until(lambda: cluster.get_json("/v1/signers").get("pending"), 60), "no suspension was sealed"
cluster.processes[f"node{PAUSED_INDEX}"].send_signal(signal.SIGCONT)
assert wait_until(lambda: get_custody_account()["authority_version"] > first_version, 60), "the suspension did not execute"
cluster.send_command("trader0", "withdraw", 5, "COIN", "--wait", "submitted", check=False)
cluster.wait_blocks(20)
account = get_custody_account()
existing_weight = sum(int(entry["weight"]) for entry in account["authority"]["keys"] if entry["key"] not in lost_keys)
threshold = int(account["authority"]["threshold"])
assert (existing_weight < threshold) == (account["balances"]["COIN"] == 10_000), f"the payout contradicts the authority: {account}"
exit_with_verdict(existing_weight < threshold, f"the keys that exist have weight {existing_weight}, and the threshold is {threshold}")
