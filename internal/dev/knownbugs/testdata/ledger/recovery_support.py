"""Adds payments, backups and recoveries to ledger_harness."""
import signal
from collections.abc import Sequence

from ledger_harness import Cluster, sign_transaction, submit_transactions
from script_support import wait_until
from wire_format import Key, encode_transfer


def send_payment(url: str, sender: Key, recipient: Key, base_units: int) -> str:
    """Submits the transaction with the sender's sequence 0, and returns its id."""
    [(transaction_id, code)] = submit_transactions(url, sign_transaction(sender, [encode_transfer(recipient.address_bytes, base_units)]))
    assert code == "accepted", f"the submission's result is {code}"
    return transaction_id


def wait_until_synchronized(cluster: Cluster, indexes: Sequence[int]) -> None:
    height = cluster.get_height()
    assert wait_until(lambda: all(status.get("is_serving") and status.get("height", 0) >= height for status in map(cluster.get_status, indexes)), 60), \
        f"the replicas {indexes} do not serve height {height} after 60 s"


def take_backups(cluster: Cluster, indexes: Sequence[int]) -> None:
    wait_until_synchronized(cluster, range(cluster.replica_count))
    for index in indexes:
        cluster.stop_replica(index)
    for index in indexes:
        cluster.copy_directory(f"ledger{index}", f"backup{index}")
        cluster.start_replica(index)
    wait_until_synchronized(cluster, range(cluster.replica_count))


def restore_backups(cluster: Cluster, recovered_indexes: Sequence[int]) -> None:
    """Kills all replicas, restores their backups, clears their watermarks, and runs `ledger recover` for recovered_indexes."""
    for index in range(cluster.replica_count):
        cluster.stop_replica(index, signal.SIGKILL)
    for index in range(cluster.replica_count):
        cluster.copy_directory(f"backup{index}", f"ledger{index}")
        cluster.clear_watermark(index)
    for index in recovered_indexes:
        cluster.run_cli("ledger", "recover", "--dir", f"ledger{index}", "--replica-index", index, "--watermark-dir", f"watermark{index}", "--abandon-lost-blocks")
