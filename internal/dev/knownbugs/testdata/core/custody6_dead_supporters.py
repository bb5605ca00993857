#!/usr/bin/env python3
"""CUSTODY-6 (X23): under rules version 3, version 4 activates on the announcements of nodes that have long been silent.

Two of four equal signers stop after the vote, over 40 blocks before the activation. The running supporters are no threshold,
so the vote must lapse. --control stops no node.
"""
from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict

cluster = Cluster(block_interval="300ms", parameters=["rules_version=3", "notice_blocks=20"])
activation_height: int = cluster.get_status()["height"] + 120
for index in range(3):
    cluster.send_command(f"owner{index}", "operator", "vote", "rules_version", 4, "--activation-height", activation_height)
assert cluster.get_json("/v1/signers")["scheduled_changes"], "the vote did not pass"
if not IS_CONTROL:
    for name in ("node2", "node3"):
        cluster.stop_process(name)
remaining_blocks: int = activation_height - cluster.get_status()["height"]
assert remaining_blocks > 40, f"{remaining_blocks} blocks remain until the activation, expected over 40"
cluster.wait_blocks(remaining_blocks + 3)
rules_version = int(cluster.get_json("/v1/network")["parameters"]["rules_version"])
silent_count = sum(cluster.get_json(f"/v1/operators/{owner}")["operator"]["health"] == "silent" for owner in cluster.owners)
assert rules_version == 4 or not IS_CONTROL, "version 4 did not activate"
exit_with_verdict(rules_version == 4 and silent_count > 1, f"the rules version is {rules_version}, and {silent_count} of 4 supporters are silent")
