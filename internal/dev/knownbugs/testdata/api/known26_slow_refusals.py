#!/usr/bin/env python3
"""KNOWN-26 (A11): a gateway without processor time does not refuse at once.

SIGSTOP and SIGCONT give the gateway a tenth of one core. CONNECTION_COUNT clients with their own addresses each read a preflight
in a loop. No refusal may take over REFUSAL_SECONDS_MAX. With --control there are 20 clients.

--withdrawal checks API-63 (C3) instead: a withdrawal that waits meanwhile must let the Go client notice a dead gateway within 7 s.
"""
import base64
import json
import os
import resource
import selectors
import signal
import socket
import sys
import threading
import time
import urllib.parse
import urllib.request

from kaldera_test_support import EXCHANGE_LANE, Account, Network
from script_support import IS_CONTROL, OPENER, exit_with_verdict
from wire_format import encode_bytes, encode_exchange_operation, encode_uint

CONNECTION_COUNT, FLOOD_SECONDS, REFUSAL_SECONDS_MAX = 20 if IS_CONTROL else 8000, 30, 1.0
WITHDRAW_KIND, NEXT_UPDATE_MS_MAX = 5, 4500  # The client adds up to 2,500 ms.


def throttle_process(process_id: int, stopped: threading.Event) -> None:
    while not stopped.is_set():
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.045)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.005)


def record_announced_pauses() -> None:
    withdrawal = encode_exchange_operation(WITHDRAW_KIND, b"\0" + encode_uint(10_000) + trader.address_bytes + encode_bytes(""))
    # No block includes it, because sequence number 0 is unused.
    _, signed = trader.sign_transaction(network.chain_id, EXCHANGE_LANE, 1, [withdrawal])
    body = json.dumps({"transactions": [base64.b64encode(signed).decode()], "until": "included"}).encode()
    submission = urllib.request.Request(gateway.geturl() + "/v1/submissions", body, {"Content-Type": "application/json"})
    for line in OPENER.open(submission, timeout=2 * FLOOD_SECONDS):
        announced_pauses_ms.append(json.loads(line).get("next_update_ms", 0))
        first_line_received.set()


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
trader = Account()
network = Network([trader])
gateway = urllib.parse.urlsplit(network.start_gateway("gateway", {"GOMAXPROCS": "1"}))
network.set_block_interval(3)
request = f"GET /v1/accounts/{trader.address}/preflight?market=KAL-COIN HTTP/1.1\r\nHost: {gateway.netloc}\r\n\r\n".encode()
assert gateway.port, f"{gateway.netloc} has no port"
connections = [socket.create_connection((gateway.hostname, gateway.port), 30, (f"127.1.{index // 250}.{1 + index % 250}", 0))
               for index in range(CONNECTION_COUNT)]
announced_pauses_ms: list[int] = []
first_line_received = threading.Event()
if "--withdrawal" in sys.argv:
    threading.Thread(target=record_announced_pauses, daemon=True).start()
    assert first_line_received.wait(FLOOD_SECONDS), "the gateway did not answer the submission"
stopped, selector, request_times, refusal_seconds = threading.Event(), selectors.DefaultSelector(), {}, []
throttle = threading.Thread(target=throttle_process, args=(network.processes["gateway"].pid, stopped), daemon=True)
throttle.start()
for connection in connections:
    selector.register(connection, selectors.EVENT_READ, connection)
    connection.sendall(request)
    request_times[connection] = time.monotonic()
end_time = time.monotonic() + FLOOD_SECONDS
while time.monotonic() < end_time:
    for key, _ in selector.select(1):
        try:
            response = key.data.recv(65536)
            if response.startswith(b"HTTP/1.1 503"):
                refusal_seconds.append(time.monotonic() - request_times[key.data])
            if response.startswith(b"HTTP/1.1"):
                key.data.sendall(request)
                request_times[key.data] = time.monotonic()
        except OSError:
            response = b""
        if not response:
            selector.unregister(key.data)
stopped.set()
throttle.join()
if announced_pauses_ms:
    exit_with_verdict(max(announced_pauses_ms) > NEXT_UPDATE_MS_MAX, f"next_update_ms was {announced_pauses_ms}, expected at most {NEXT_UPDATE_MS_MAX}")
slowest_seconds = max(refusal_seconds, default=0)
summary = f"the slowest of {len(refusal_seconds)} refusals took {slowest_seconds:.1f} s, expected at most {REFUSAL_SECONDS_MAX} s"
exit_with_verdict(slowest_seconds > REFUSAL_SECONDS_MAX, summary)
