#!/usr/bin/env python3
"""LEDGER-70: a replica with a backup of an abandoned branch must neither stop the running majority nor replace its final block.

The ledger is recovered twice from one set of backups. At the second recovery, replica 2 has a newer backup, from between the two.
--control omits the first recovery.
"""
import signal

from ledger_harness import Cluster, fetch_block_hash, fetch_json
from recovery_support import restore_backups, send_payment, take_backups, wait_until_synchronized
from script_support import IS_CONTROL, exit_with_verdict, log_event, wait_until
from wire_format import Key

sender, cluster = Key(), Cluster(3, ["--block-interval", "500ms"])


def finalize_payment(base_units: int) -> int:
    """Returns the height of the payment's block."""
    status_url = f"{cluster.urls[0]}/v1/transactions/{send_payment(cluster.urls[0], sender, Key(), base_units)}"
    assert wait_until(lambda: fetch_json(status_url).get("state") == "final", 60), "the payment is not final after 60 s"
    return fetch_json(status_url)["height"]


def list_exited_indexes() -> list[int]:
    return [index for index in range(2) if cluster.processes[f"ledger{index}"].poll() is not None]


cluster.init_ledger([sender.address])
cluster.start_replicas()
assert wait_until(lambda: cluster.get_height() >= 4, 40), "the ledger produces no blocks"
take_backups(cluster, range(3))
if not IS_CONTROL:
    restore_backups(cluster, range(3))
    cluster.start_replicas()
abandoned_height = finalize_payment(111) + 60
assert wait_until(lambda: cluster.get_height() >= abandoned_height, 120), f"the height is below {abandoned_height} after 120 s"
abandoned_term = cluster.get_status(cluster.find_leader())["term"]
take_backups(cluster, [2])
restore_backups(cluster, range(3))
cluster.start_replica(0)
cluster.start_replica(1)
wait_until_synchronized(cluster, range(2))
height = finalize_payment(222)
expected_hash = fetch_block_hash(cluster.urls[0], height)
assert expected_hash, f"replica 0 does not serve block {height}"
term = cluster.get_status(cluster.find_leader())["term"]
log_event("terms", abandoned_term, term)
assert not 0 < term - abandoned_term < 10, f"an additional election separated the terms {abandoned_term} and {term}"
# Replica 2's term causes an election. While replica 1 is paused, the logs alone decide it.
cluster.processes["ledger1"].send_signal(signal.SIGSTOP)
cluster.start_replica(2)
wait_until(lambda: any(process.poll() is not None for process in cluster.processes.values()), 40)
cluster.processes["ledger1"].send_signal(signal.SIGCONT)
other_hashes = wait_until(lambda: {fetch_block_hash(url, height) for url in cluster.urls} - {None, expected_hash}, 10)
exit_with_verdict(bool(other_hashes or list_exited_indexes()),
                  f"other hashes of final block {height}: {other_hashes}; exited replicas of the running majority: {list_exited_indexes()}")
