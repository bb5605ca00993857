#!/usr/bin/env python3
"""KNOWN-17 (G7): readers of a single replica must not delay payouts by filling the queue of its link.

The replica's outbound link carries 100 Mbit/s and queues 2 s. Blocks are full. 300 readers at 100 addresses download blocks without pause.
--mirror makes the signers and the readers use a mirror behind that link. --control leaves the readers out. Needs tc with tbf.
"""
import os
import socket
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable

from deployment import Deployment
from script_support import IS_CONTROL, exit_with_verdict, fetch_bytes, fetch_object, log_event, run_command, wait_until
from wire_format import Key, decode_address, encode_exchange_operation, encode_submission, encode_uint

READER_COUNT, ADDRESS_COUNT, OBSERVATION_SECONDS, LATENCY_BLOCKS_MAX = 300, 100, 45, 2
deployment = Deployment(replica_count=1)
deployment.start_ledger()
machine, url = deployment.machines[0], deployment.direct_urls[0]
run_command(*machine.prefix, "tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "100mbit", "burst", "64kb", "latency", "2s")
port = 8601 if "--mirror" in sys.argv else 8600
if port != 8600:
    deployment.start_kaldera("mirror", "ledger", "mirror", "--dir", "mirror", "--listen", f"0.0.0.0:{port}", "--ledger", "http://127.0.0.1:8600", machine=machine)
    assert wait_until(lambda: fetch_object(f"http://{machine.address}:{port}/v1/info", 5)[0] == 200, 30), "the mirror did not start"
deployment.start_exchange([f"http://{machine.address}:{port}"])
node_flags = ["--key", "trader.key", "--node", deployment.node_urls[0]]
deployment.run_cli("transfer", 10, "COIN", deployment.create_key("filler.key"), *node_flags, "--wait", "submitted")
deployment.run_cli("deposit", 100, "COIN", *node_flags, "--wait", "included")
coin_index = [asset["symbol"] for asset in fetch_object(deployment.node_urls[0] + "/v1/network", 5)[1]["catalog"]["assets"]].index("COIN")
is_finished = threading.Event()
next_sequences: Counter[str] = Counter()


def submit_operations(key_name: str, operations: list[bytes]) -> None:
    """Submits one transaction of key_name.key in lane 1, which only this function uses."""
    key = Key(bytes.fromhex(deployment.read_json(f"{key_name}.key")["seed"]))
    _, signed = key.sign_transaction(deployment.chain_id, 1, next_sequences[key_name], operations)
    response = fetch_bytes(url + "/v1/transactions", 20, encode_submission(signed), "application/octet-stream")[1]
    if any(code in response for code in (b"accepted", b"already_pending", b"sequence_conflict", b"sequence_consumed")):
        next_sequences[key_name] += 1


def fill_block() -> None:
    for _ in range(15):
        submit_operations("filler", [encode_exchange_operation(200, os.urandom(995)) for _ in range(250)])


def submit_withdrawal() -> None:
    fields = bytes([coin_index]) + encode_uint(1000) + decode_address(deployment.trader) + b"\0"
    submit_operations("trader", [encode_exchange_operation(5, fields)])


def repeat_each_interval(function: Callable[[], None]) -> None:
    while not is_finished.is_set():
        start_time = time.time()
        function()
        time.sleep(max(0, 3 - (time.time() - start_time)))


def download_blocks(source_address: str) -> None:
    while not is_finished.is_set():
        try:
            with socket.create_connection((machine.address, port), 30, (source_address, 0)) as connection:
                connection.sendall(f"GET /v1/blocks?from={deployment.get_status(0)['height']} HTTP/1.1\r\nHost: ledger\r\n\r\n".encode())
                while connection.recv(1 << 20) and not is_finished.is_set():
                    pass
        except (OSError, KeyError):
            time.sleep(0.5)


for function in (fill_block, submit_withdrawal):
    threading.Thread(target=repeat_each_interval, args=(function,), daemon=True).start()
for index in range(0 if IS_CONTROL else READER_COUNT):
    address = f"10.81.0.{100 + index % ADDRESS_COUNT}"
    run_command("ip", "address", "replace", f"{address}/24", "dev", "bridge0")
    threading.Thread(target=download_blocks, args=(address,), daemon=True).start()
time.sleep(OBSERVATION_SECONDS)
log_event(run_command(*machine.prefix, "tc", "-s", "qdisc", "show", "dev", "eth0").replace("\n", " "))
is_finished.set()
time.sleep(12)
payouts = fetch_object(f"{deployment.node_urls[0]}/v1/accounts/{deployment.trader}/payouts", 5)[1]["items"][::-1]
last_height = deployment.get_status(0)["height"]
latencies = [(payout.get("payment") or {"height": last_height})["height"] - payout["cause"]["height"] for payout in payouts]
exit_with_verdict(max(latencies) > LATENCY_BLOCKS_MAX, f"the payouts took {latencies} blocks")
