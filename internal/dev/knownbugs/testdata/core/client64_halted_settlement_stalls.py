#!/usr/bin/env python3
"""On a halted exchange, `tx settle` never decides after a fork has dropped its no-op. --control omits the fork."""
import glob
import hashlib
import json
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict, wait_until
from wire_format import Key, compute_digest, decode_address, encode_bytes, encode_transfer, encode_uint

CUSTODY_TRANSFER_LANE, TRADER_LANE = 0, 0
SETTLEMENT_COUNT = 24  # A fork drops a random quarter of the no-ops.
cluster = Cluster(trader_count=SETTLEMENT_COUNT + 1, block_interval="1s")


def submit_theft() -> None:
    """Signs a custody transfer that matches no batch with every node's key."""
    chain_id, custody = cluster.get_ledger_json("/v1/info")["chain_id"], cluster.get_ledger_json(f"/v1/accounts/{cluster.custody}")
    body = (decode_address(cluster.custody) + bytes([CUSTODY_TRANSFER_LANE]) + encode_uint(custody["sequences"][CUSTODY_TRANSFER_LANE])
            + encode_uint(custody["authority_version"]) + b"\0\0\1" + encode_transfer(decode_address(cluster.owners[0]), 1))
    digest = compute_digest("ledger/transaction", chain_id, body)
    signatures = [Key(bytes.fromhex(cluster.read_json(path)["seed"])).sign_digest(digest) for path in glob.glob(cluster.join_path("node?/*.key"))]
    cluster.submit_transactions([(digest.hex(), b"\1" + encode_bytes(chain_id) + body + encode_uint(len(signatures)) + b"".join(signatures))])


def find_included_indexes() -> set[int]:
    """Returns the indexes of the traders whose no-op is in a block."""
    return {index for index in range(SETTLEMENT_COUNT) if cluster.get_ledger_json(f"/v1/accounts/{cluster.traders[index]}")["sequences"][TRADER_LANE]}


def settle_transaction(index: int) -> str:
    """Settles a transaction that the ledger never received. Returns the error code."""
    lost_id, trader = "ab" * 32, cluster.traders[index]
    checksum = hashlib.sha256(f"{lost_id} {trader} {TRADER_LANE} 0\n".encode()).hexdigest()[:8]
    result = cluster.run_cli_unchecked("tx", "settle", lost_id, "--from", trader, "--lane", TRADER_LANE, "--sequence", 0, "--checksum", checksum,
                                       "--key", f"trader{index}.key", "--timeout", "25s", "--json", "--node", cluster.node_urls[0])
    return json.loads(result.stdout)["error"]["code"]


cluster.send_command(f"trader{SETTLEMENT_COUNT}", "deposit", 100, "COIN", "--allow-stalled")
submit_theft()
assert wait_until(lambda: cluster.get_status().get("state") == "halted", 60), "node 0 did not halt"

results = ThreadPoolExecutor(SETTLEMENT_COUNT).map(settle_transaction, range(SETTLEMENT_COUNT))
assert wait_until(lambda: len(find_included_indexes()) >= SETTLEMENT_COUNT * 3 // 4, 10, 0.2), "the blocks included too few no-ops"
if not IS_CONTROL:
    included_indexes = find_included_indexes()
    cluster.run_cli("ledger", "fork", "--depth", 2, "--mode", "drop", "--ledger", cluster.ledger_url)
    assert included_indexes - find_included_indexes(), "the fork dropped no no-op"
codes = list(results)
assert set(codes) - {"unconfirmed"} == {"sequence_consumed"}, f"the codes of tx settle are {codes}"
exit_with_verdict("unconfirmed" in codes, f"{codes.count('unconfirmed')} of {SETTLEMENT_COUNT} settlements are unconfirmed, expected 0")
