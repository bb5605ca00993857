#!/usr/bin/env python3
"""PEERS-3 (L7, L8, L9): the silent loss of one TCP connection between two replicas must not stop a follower or the ledger.

nft drops the packets of one established connection, the leader's append connection to one follower. New connections work.
After 20 s, the other follower is killed. --control drops the control connection to the same follower instead.
--all-running drops the append connections to both followers and kills nothing. Needs root, nft and ss.
"""
import re
from ledger_harness import *

OBSERVATION_SECONDS, GAP_SECONDS_MAX = 60, 9
enter_namespaces()


def count_segments(port: int) -> dict[int, tuple[int, int]]:
    """Returns the sent and received data segments of each of the leader's connections to port, by source port."""
    lines = subprocess.check_output(["ss", "-HOtnip", "state", "established", f"dport = :{port}"], text=True).splitlines()
    return {int(re.search(r"127\.0\.0\.1:(\d+)", line)[1]): tuple(int(re.search(rf"data_segs_{name}:(\d+)", line)[1]) for name in ("out", "in"))
            for line in lines if f"pid={cluster.processes[f'ledger{leader_index}'].pid}," in line}


def build_drop_rules(follower_index: int) -> str:
    """The control connection receives 20 pongs a second, and the append connection at most 2. A query's connection has one exchange in 5 s."""
    port = cluster.raft_ports[follower_index]
    before = count_segments(port)
    time.sleep(4)
    sent_counts = {source_port: counts[0] - before[source_port][0] for source_port, counts in count_segments(port).items() if source_port in before}
    source_port = sorted(sent_counts, key=sent_counts.get)[-1 if IS_CONTROL else -2]
    return f"tcp sport {source_port} tcp dport {port} drop; tcp sport {port} tcp dport {source_port} drop;"


cluster = Cluster(3)
cluster.init_ledger()
cluster.start_replicas()
assert wait_until(cluster.get_height), "the ledger produces no blocks"
leader_index = cluster.find_leader()
affected_index, other_index = (index for index in range(3) if index != leader_index)
is_all_running, violations = "--all-running" in sys.argv, []
rules = build_drop_rules(affected_index) + (build_drop_rules(other_index) if is_all_running else "")
subprocess.run(["nft", "table inet fault { chain input { type filter hook input priority 0; %s }; }" % rules], check=True)
if not is_all_running:
    time.sleep(20)
    status, height = cluster.get_status(affected_index), cluster.get_height()
    if status["is_serving"] and status["height"] < height - 1:
        violations.append(f"a serving follower was {height - status['height']} blocks behind")
    cluster.stop_replica(other_index, signal.SIGKILL)

initial_height = height = cluster.get_height()
start_time = block_time = time.time()
gap_seconds = 0.0
while time.time() < start_time + OBSERVATION_SECONDS and height < initial_height + 4:
    gap_seconds = max(gap_seconds, time.time() - block_time)
    if (current_height := cluster.get_height()) > height:
        height, block_time = current_height, time.time()
    time.sleep(0.2)
summary = f"{height - initial_height} blocks followed, and the longest time without a block was {gap_seconds:.0f} s"
exit_with_verdict(violations + ([summary] if gap_seconds > GAP_SECONDS_MAX else []), summary)
