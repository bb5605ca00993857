# Connections to peers and to the ledger

## Problem

A hundred nodes need authenticated connections on which no peer can delay another, and which come back within a block after a
restart. One node must stay under 3% of a core and 150 MiB, and all 100 must start and keep up on 2 cores.

All figures are from a 32-core virtual machine with a load average of about 40 to 125. "2 cores" means pinned with
`taskset`, not reserved.

## Design

These choices were reasoned, not timed against alternatives.

- **TLS 1.3 with the signing key in a self-signed certificate.** The standard library does the handshake, and the application
  protocol name carries the version and the genesis hash.
- **One connection for each pair, which either side may dial.** One for each direction needs no tie-break, but doubles the
  sockets and cuts off a node behind a firewall. If only the lower key dialed, a restarted node would wait for its peers' backoff.
- **A full queue closes the connection.** Dropping single messages would need acknowledgements. A new connection already makes
  the replica send its state again.
- **Idle time counted in ticks.** With read deadlines, a process that resumes after SIGSTOP would close all its connections.
- **A mutex around the replica instead of an event loop.** A message is handled by the goroutine that read it.

## Starting 100 nodes

The first devnet of 100 nodes on 2 cores was ready after 21.2 s. One node needed 9 s from loading its state to its first
block, and the median node had opened 157 connections to keep 99. When all nodes start together, nearly every pair dials in both
directions, and I had applied the tie-break after the handshake. Nine seconds is also close to the handshake timeout, beyond
which the work is lost and repeated.

`BenchmarkConnectMesh` connects 50 nodes on 2 cores. Four alternating runs:

| Version | Seconds | Own gain, by medians |
|---|---|---|
| Library defaults (6b49c18) | 3.44, 3.18, 2.63, 2.83 | |
| X25519 without the post-quantum hybrid | 2.69, 1.98, 1.94, 2.00 | 34% |
| And a crossing dial refused at its first message (ba82ec8) | 1.70, 1.52, 1.65, 1.64 | 17% |

The dialer names itself in the TLS server name, so the losing dial costs a TCP connection and one key generation. I expected
that to halve the time. It gained less, and a restarted node still dials everybody at once. What remains is about 18% system
calls, 18% X25519 and 16% Ed25519. The devnet is now ready after 13.3, 13.3 and 15.8 s, and in a scenario of 100 nodes the
median node opened 114 connections.

The hint introduced a bug that I found on rereading. A refused dial queued a keep-alive on the existing connection, to find out
whether that one was dead. The hint is not authenticated, so anybody could have filled the queue and closed a healthy
connection. A keep-alive is now queued only if the queue is empty.

## Steady cost

`scenario run steady --nodes 100`, with 40,000 traders and 3-second blocks, all on 2 cores: the median node used 0.74% of a core
(at most 0.82%) and 77 MiB (at most 81), with 232 goroutines. Every withdrawal was paid in the next block.

| Share of the samples of 25 nodes | |
|---|---|
| Go's scheduler and its monitor thread | 59% |
| Reading and writing peer messages, the replica's handling included | 22% |
| Applying and signing blocks | 4% |
| Probing the ledger; polling the faults file; saving history | 2% each |

I had expected signatures and TLS to dominate. The cost is waking up: about 200 small messages for each block, each on an
otherwise idle process. That suggested one thread for each node. Alternating on `devnet --nodes 100`:

| `GOMAXPROCS` | Share of a core | Block received to batch complete |
|---|---|---|
| 2 | 0.74%, 0.74%, 0.74% | 192, 193, 198 ms |
| 1 | 0.65%, 0.63%, 0.69% | 163, 104, 151 ms |

That saves 12% on a crowded machine, but a snapshot or an API request would share the only thread with signing, so the node does
not set it. Since 7b19021 a devnet sets it when its nodes outnumber the cores; that was not timed again.

## A ledger endpoint that stalls

A dead endpoint closes its stream, but a frozen or lying one keeps it open. The node asks every endpoint for its head once a
second, and believes a higher head only with the signed block. I stopped the mirror of four nodes with SIGSTOP and timed how late
the next block was:

| Rule | Seconds late | Largest payout latency |
|---|---|---|
| Switch when a known height is still missing after two more probe intervals (d1476ad) | 3.41, 2.35, 4.14, 4.16, 2.50, 3.85 | 2 blocks |
| Switch when the stream delivers nothing for 0.5 s after a probe got the block (49b5a45) | 1.64, 1.25, 0.85, 1.65, 1.49, 1.61 | 1 block |

These were two runs of each, not alternating. I had made the first rule slow for fear of interrupting a large block on a slow link.
But the probe has by then downloaded that same block, starting later. The timeout still doubles with each stall at one height.

In the same runs, a restarted node with a small state was live and connected after 0.06 to 0.08 s, and a stopped peer was
disconnected after 7.5 to 10.5 s.
