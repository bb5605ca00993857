#!/usr/bin/env python3
"""LEDGER-26 (G7): readers at many addresses must not delay a single replica's unlisted mirror by more than 2 blocks.

Blocks have 500 KB. Each of 80 addresses downloads one block, and later opens a stream of the next one that it does not read.
--continuous omits the downloads, and opens 24 such streams with each block from the third on. --control lists the mirror.
--many uses 900 addresses.
"""
import ipaddress
import os
import socket
import sys
import time

from ledger_harness import Cluster, fetch_block_hash, sign_transaction, submit_transactions
from script_support import BINARY, IS_CONTROL, exit_with_verdict, log_event, wait_until
from wire_format import Key, encode_bytes

ADDRESS_COUNT, BLOCK_COUNT, LAG_BLOCKS_MAX, BLOCK_INTERVAL_SECONDS = 900 if "--many" in sys.argv else 80, 15, 2, 3
IS_CONTINUOUS = "--continuous" in sys.argv
sender = Key()
cluster = Cluster(1, ["--manual", *(["--listed-client", "127.0.0.1/32"] if IS_CONTROL else [])])
cluster.init_ledger([sender.address])
cluster.start_replicas()
url, mirror_url = cluster.urls[0], f"http://127.0.0.1:{cluster.base_port + 10}"
cluster.start_command("mirror", BINARY, "ledger", "mirror", "--dir", "mirror", "--listen", mirror_url[7:], "--ledger", url)
assert wait_until(lambda: fetch_block_hash(mirror_url, 0), 30), "the mirror does not serve after 30 s"


def send_request(address_index: int, path: str, receive_buffer_bytes: int) -> socket.socket:
    reader = socket.socket()
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
    reader.bind((str(ipaddress.IPv4Address("127.0.0.2") + address_index % ADDRESS_COUNT), 0))
    reader.connect(("127.0.0.1", cluster.base_port))
    reader.sendall(f"GET {path} HTTP/1.1\r\nHost: ledger\r\nConnection: close\r\n\r\n".encode())
    return reader


stalled_readers: list[socket.socket] = []
lags: list[int] = []
for height in range(1, BLOCK_COUNT + 1):
    transactions = [sign_transaction(sender, [b"\2" + encode_bytes(os.urandom(4096)) for _ in range(15)], 8 * (height - 1) + offset) for offset in range(8)]
    assert {code for _, code in submit_transactions(url, *transactions)} == {"accepted"}, f"the transactions of block {height} were refused"
    cluster.produce_blocks()
    if IS_CONTINUOUS:
        address_indexes = range(len(stalled_readers), len(stalled_readers) + (24 if height > 2 else 0))
        stalled_readers += [send_request(index, f"/v1/blocks?from={height}", 4096) for index in address_indexes]
    elif height == 1:
        for index in range(ADDRESS_COUNT):
            with send_request(index, "/v1/blocks/1", 1 << 20) as connection, connection.makefile("rb") as response:
                response.read()
    elif height == 2:
        stalled_readers = [send_request(index, "/v1/blocks?from=2", 4096) for index in range(ADDRESS_COUNT)]
    time.sleep(BLOCK_INTERVAL_SECONDS)
    lags.append(next(lag for lag in range(height + 1) if fetch_block_hash(mirror_url, height - lag)))
log_event("lag of the mirror before each next block:", lags)
exit_with_verdict(max(lags) > LAG_BLOCKS_MAX, f"the mirror was up to {max(lags)} blocks behind")
