#!/usr/bin/env python3
"""CALL-60 (X12): in the fast profile, a withdrawal in the first two blocks after a pause of the ledger must be paid in the next block.

Trigger: all three replicas are stopped for about 16 s, three times. Few pauses show the bug. --control leaves them out.
"""
import signal
import time

from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict

PAUSE_SECONDS, OBSERVED_BLOCKS, RUNNING_BLOCKS = (14.3, 16, 17.7), 2, 24
cluster = Cluster(interval="250ms", genesis={"profile": "fast"}).start_all()
address, stop_withdrawals = cluster.start_withdrawals("gateway0", 0.03)
pause_heights: list[int] = []
for pause_seconds in PAUSE_SECONDS:
    cluster.wait_for_height(cluster.get_height() + RUNNING_BLOCKS)
    pause_heights.append(cluster.get_height())
    for signal_number, seconds in [] if IS_CONTROL else [(signal.SIGSTOP, pause_seconds), (signal.SIGCONT, 0)]:
        for name in cluster.replicas:
            cluster.processes[name].send_signal(signal_number)
        time.sleep(seconds)
cluster.wait_for_height(cluster.get_height() + RUNNING_BLOCKS)
stop_withdrawals()
latencies = [payment - cause for cause, payment in cluster.list_payout_heights("gateway0", address)
             if any(0 < cause - height <= OBSERVED_BLOCKS for height in pause_heights)]
assert latencies, f"no withdrawal is in the {OBSERVED_BLOCKS} blocks after the heights {pause_heights}"
exit_with_verdict(max(latencies) > 1, f"the payouts after the pauses took {latencies} blocks, expected 1")
