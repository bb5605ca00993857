#!/usr/bin/env python3
"""KNOWN-26 (A11): a gateway without processor time does not refuse at once.

SIGSTOP and SIGCONT give the gateway a tenth of one core. CONNECTION_COUNT clients with their own addresses each read a preflight
in a loop. No refusal may take over REFUSAL_SECONDS_MAX. With --control there are 20 clients.
"""
import os
import resource
import selectors
import signal
import socket
import threading
import time
import urllib.parse
import urllib.request

from kaldera_test_support import Account, Network
from script_support import IS_CONTROL, exit_with_verdict

CONNECTION_COUNT, FLOOD_SECONDS, REFUSAL_SECONDS_MAX = 20 if IS_CONTROL else 8000, 30, 1.0


def throttle_process(process_id: int, stopped: threading.Event) -> None:
    while not stopped.is_set():
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.045)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.005)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
trader = Account()
network = Network([trader])
gateway = urllib.parse.urlsplit(network.start_gateway("gateway", {"GOMAXPROCS": "1"}))
network.set_block_interval(3)
request = f"GET /v1/accounts/{trader.address}/preflight?market=KAL-COIN HTTP/1.1\r\nHost: {gateway.netloc}\r\n\r\n".encode()
assert gateway.port, f"{gateway.netloc} has no port"
connections = [socket.create_connection((gateway.hostname, gateway.port), 30, (f"127.1.{index // 250}.{1 + index % 250}", 0))
               for index in range(CONNECTION_COUNT)]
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
slowest_seconds = max(refusal_seconds, default=0)
summary = f"the slowest of {len(refusal_seconds)} refusals took {slowest_seconds:.1f} s, expected at most {REFUSAL_SECONDS_MAX} s"
exit_with_verdict(slowest_seconds > REFUSAL_SECONDS_MAX, summary)
