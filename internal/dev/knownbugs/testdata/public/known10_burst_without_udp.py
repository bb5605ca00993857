#!/usr/bin/env python3
"""KNOWN-10 (G7): a burst of submissions must not unseat the leader, also if the replicas reach each other only by TCP.

The leader's inbound link carries 100 Mbit/s and queues 2 s. 4,000 connections each send 30 KB at once. --all sends a burst to each replica.
--control allows UDP. Needs tc with tbf.
"""
import resource, socket
from deployment import *

CONNECTION_COUNT, BODY_BYTES = 4000, 30_000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
deployment = Deployment()
for machine in deployment.machines:
    run_command("tc", "qdisc", "add", "dev", machine.name, "root", "tbf", "rate", "100mbit", "burst", "64k", "latency", "2s")
    if not IS_CONTROL:
        run_command(*machine.prefix, "nft", "table inet fault { chain input { type filter hook input priority 0; ip protocol udp drop; }; }")
deployment.start_ledger()
assert wait_until(lambda: deployment.get_replica(0).get("height")), "the ledger produces no blocks"
leader_index = deployment.find_leader()
initial_term = deployment.get_replica(leader_index)["term"]
targets = deployment.machines if "--all" in sys.argv else [deployment.machines[leader_index]]
connections = [socket.create_connection((machine.address, 8600)) for _ in range(CONNECTION_COUNT) for machine in targets]
request = f"POST /v1/transactions HTTP/1.1\r\nHost: ledger\r\nContent-Length: {BODY_BYTES}\r\n\r\n".encode() + bytes(BODY_BYTES)
for connection in connections:
    connection.send(request, socket.MSG_DONTWAIT)
time.sleep(30)
term = wait_until(lambda: deployment.get_replica(leader_index).get("term"))
was_full = "the inbound link is full" in deployment.read_log(f"ledger{leader_index}")
assert was_full or term != initial_term, "the burst did not fill the leader's link"
exit_with_verdict(term != initial_term, f"the term was {initial_term} and is {term}")
