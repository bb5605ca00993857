#!/usr/bin/env python3
"""KNOWN-10 (L7): heavy unrelated traffic must not delay the replacement of a leader that no longer hears the other replicas.

The leader's machine receives a download of 160 Mbit/s, and drops the TCP packets of the other replicas.
--all-packets drops their datagrams too. --control leaves the download out.
"""
import sys
import time

from deployment import Deployment
from script_support import IS_CONTROL, exit_with_verdict, run_command, wait_until

GAP_SECONDS_MAX, DOWNLOAD_PORT = 9, 9000
deployment = Deployment()
deployment.start_ledger()


def get_height(indexes: list[int]) -> int:
    return max(deployment.get_replica(index).get("height", 0) for index in indexes)


assert wait_until(lambda: get_height([0, 1, 2]), 30), "the ledger produces no blocks"
leader_index = deployment.find_leader()
leader, follower_indexes = deployment.machines[leader_index], [index for index in range(3) if index != leader_index]
if not IS_CONTROL:
    deployment.start_command("download", sys.executable, "-c", f"""
import socket, time
sender, start_time, sent_bytes = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
while True:
    while sent_bytes < (time.time() - start_time) * 20e6:
        sent_bytes += sender.sendto(bytes(60_000), ("{leader.address}", {DOWNLOAD_PORT}))
    time.sleep(0.002)
""")
height = get_height(follower_indexes)
assert wait_until(lambda: get_height(follower_indexes) > height, 30), "no block beside the download"
sources = ", ".join(deployment.machines[index].address for index in follower_indexes)
protocol = "" if "--all-packets" in sys.argv else "ip protocol tcp"
run_command(*leader.prefix, "nft", "table inet fault { chain input { type filter hook input priority 0; ip saddr { %s } %s drop; }; }" % (sources, protocol))
start_time, height = time.time(), get_height(follower_indexes)
wait_until(lambda: get_height(follower_indexes) > height, 60)
gap_seconds = time.time() - start_time
exit_with_verdict(gap_seconds > GAP_SECONDS_MAX, f"the next block came after {gap_seconds:.1f} s, expected at most {GAP_SECONDS_MAX}")
