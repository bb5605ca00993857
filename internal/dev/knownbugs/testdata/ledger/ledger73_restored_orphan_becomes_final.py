#!/usr/bin/env python3
"""LEDGER-73 (L8, L10): a replica whose restored backup ends with an abandoned block must not report that block's payment as final.

The backup is two blocks ahead, and a fork of depth 1 orphaned the payment's block before the backup was taken. --control omits the fork.
"""
import signal
import time

from ledger_harness import Cluster, fetch_json, send_payment
from script_support import IS_CONTROL, exit_with_verdict, fetch_bytes, log_event, wait_until
from wire_format import Key

senders, first_recipient = [Key() for _ in range(20)], Key()
cluster = Cluster(3, ["--manual"])
cluster.init_ledger([sender.address for sender in senders])
cluster.start_replicas()
cluster.produce_blocks(4)


def take_backups(indexes: list[int]) -> None:
    for index in indexes:
        cluster.stop_replica(index)
    for index in indexes:
        cluster.copy_directory(f"ledger{index}", f"backup{index}")
        cluster.start_replica(index)
    assert wait_until(lambda: all(cluster.get_status(index).get("is_serving") for index in range(3)), 30)


time.sleep(1)
take_backups([0, 1])
# A fork of mode drop omits one transaction in four.
transaction_ids = [send_payment(cluster.urls[0], sender, first_recipient, 111) for sender in senders]
cluster.produce_blocks(1)
time.sleep(1)
if not IS_CONTROL:
    assert fetch_bytes(cluster.urls[cluster.find_leader()] + "/v1/admin/fork", 10, b'{"depth": 1, "mode": "drop"}')[0] == 200
else:
    cluster.produce_blocks(1)
time.sleep(1)
take_backups([2])
for index in range(3):
    cluster.stop_replica(index, signal.SIGKILL)
for index in range(3):
    cluster.copy_directory(f"backup{index}", f"ledger{index}")
    cluster.clear_watermark(index)
for index in range(2):
    log_event(index, cluster.run_cli("ledger", "recover", "--dir", f"ledger{index}", "--replica-index", index,
                                     "--watermark-dir", f"watermark{index}", "--abandon-lost-blocks")[:45])
cluster.start_replica(0)
cluster.start_replica(1)
cluster.produce_blocks(2)
cluster.produce_blocks(4)
cluster.start_replica(2)
for signal_number in (signal.SIGSTOP, signal.SIGCONT):  # On loopback, the copy can otherwise end before the index opens.
    for index in (0, 1):
        cluster.processes[f"ledger{index}"].send_signal(signal_number)
    time.sleep(0.6)
if not wait_until(lambda: cluster.get_status(2).get("is_serving"), 20):
    exit_with_verdict(False, "replica 2 gets no copy")
cluster.produce_blocks(1)
transfers = [fetch_json(f"{url}/v1/accounts/{first_recipient.address}/transfers")["transfers"] for url in cluster.urls]
log_event("balance", fetch_json(f"{cluster.urls[2]}/v1/accounts/{first_recipient.address}/committed").get("balances"))
for transaction_id in [entry["transaction_id"] for entry in transfers[2][:1]]:
    log_event("statuses", [fetch_json(f"{url}/v1/transactions/{transaction_id}").get("state") for url in cluster.urls])
summaries = [[(entry["height"], entry["amount"], entry["is_final"]) for entry in entries] for entries in transfers]
exit_with_verdict(any(transfers), f"(height, amount, is_final) of the transfers on replicas 0 to 2: {summaries}")
