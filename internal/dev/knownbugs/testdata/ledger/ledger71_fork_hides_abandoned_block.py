#!/usr/bin/env python3
"""LEDGER-71: a replica whose restored backup has an abandoned block must not report that block's payment.

The backup is two blocks ahead, and a fork of depth 1 replaces the recovered ledger's block at the backup's head height. --control omits the fork.
"""
import signal
import time

from ledger_harness import Cluster, fetch_json
from recovery_support import restore_backups, send_payment, take_backups
from script_support import IS_CONTROL, exit_with_verdict, fetch_bytes, wait_until
from wire_format import Key

sender, recipient, cluster = Key(), Key(), Cluster(3, ["--manual"])
cluster.init_ledger([sender.address])
cluster.start_replicas()
cluster.produce_blocks(4)
take_backups(cluster, range(2))
send_payment(cluster.urls[0], sender, recipient, 111)
cluster.produce_blocks(2)
transfers_path = f"/v1/accounts/{recipient.address}/transfers"
assert wait_until(lambda: fetch_json(cluster.urls[2] + transfers_path).get("transfers"), 30), "replica 2 has not indexed the payment after 30 s"
take_backups(cluster, [2])
restore_backups(cluster, range(2))
cluster.start_replica(0)
cluster.start_replica(1)
cluster.produce_blocks(2)
if not IS_CONTROL:
    assert fetch_bytes(cluster.urls[0] + "/v1/admin/fork", 10, b'{"depth": 1, "mode": "reorder"}')[0] == 200, "the fork was refused"
cluster.produce_blocks(4)
# The records survive only if replica 2 opens its index before the copy ends, so the sources are paused for increasing durations.
for pause_seconds in (0.6, 1.5, 3, 6):
    cluster.start_replica(2)
    for index in range(2):
        cluster.processes[f"ledger{index}"].send_signal(signal.SIGSTOP)
    time.sleep(pause_seconds)
    for index in range(2):
        cluster.processes[f"ledger{index}"].send_signal(signal.SIGCONT)
    if not wait_until(lambda: cluster.get_status(2).get("is_serving"), 40):
        exit_with_verdict(False, "replica 2 gets no copy")
    cluster.produce_blocks(1)
    assert wait_until(lambda: "transfers" in fetch_json(cluster.urls[2] + transfers_path), 30), "replica 2 answers no lookup after 30 s"
    if transfers := fetch_json(cluster.urls[2] + transfers_path)["transfers"]:
        exit_with_verdict(True, f"replica 2 lists the abandoned payment: {transfers}")
    cluster.stop_replica(2)
    cluster.copy_directory("backup2", "ledger2")
    cluster.clear_watermark(2)
exit_with_verdict(False, "replica 2 lists no abandoned payment")
