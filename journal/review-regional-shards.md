# Independent test of regional shards and the replicas' socket options

A model that wrote neither [regional shards](regional-shards.md) nor [the restarts of BBR](round-trip-probes.md) read both and tested them on real processes.
Each case ran once, for 4 to 35 s, on 4 shared cores without added round trips. Three replicas of `fast` made incompressible blocks of 512 KiB for 11 to 17 signers,
and the nodes' counters confirmed that regional shards were in use. `kaldera audit` passed after every run.

## What held

| Case | Payouts, in blocks |
|---|---|
| 4 of 14 signers withhold, falsify or replay shards, or are paused or killed | 1 |
| Another 4 withhold or falsify in each second; 13 of 14 withhold | 1 |
| 5 of a replica's 8 signers alternate between the faults, or run a third of the time | 1 |
| Half of the signers drop all packets of the other half; no signer reaches another | 1 or 2 |
| The signers' replica is paused or killed | 1 |
| Nine forks in 10 s: reordering, dropping and splitting | Up to 4, or 5 beside release 0.5.0 |
| Three signers and a replica of release 0.5.0, and a signer behind a mirror | 1, and 2 once during an upgrade and a downgrade |
| A replica and a signer without capabilities, and others whose tuning options and `TCP_INFO` fail with `EPERM` | 1, and up to 3 while the leader was killed. Such a replica warns, and sends whole blocks. |
| `standard` with 10 signers and full blocks, also with 2 that withhold | 1, as with release 0.5.0 |

No node halted or crashed. In the longest run, a signer's memory levelled off at 265 MiB.

## What broke

- [LEDGER-500](bugs/LEDGER-500-regional-owners-keep-retired-keys.md): a signer fetched nearly every block after replacing its key. It is fixed.
- `bench filler --rate` fills blocks only half of the time, because every second pass over its accounts repeats executed transactions. That explains the empty blocks in [the measurements](regional-shards.md#measurements).
  It is not fixed. These runs used a rate above the ledger's `--block-bytes-max`.

## Changed tests

None is weaker. The engine's test network answers a new kind of fetch, the replicas' network has an optional delay, and two scripts have a new flag.
The fast simulation now sends three in four blocks as regional shards, so it covers whole blocks less. The sockets' tests check the options, but not that a replica sets them.

## Not tried

- Regional shards with the regions' round trips or limited links. The network of `bench traders` has no filler accounts, so two runs with 32 signers and the loss of a region had only small blocks.
- Full blocks of `fast` on enough processors. With 8 signers and blocks of 1.6 MB, the cores were saturated at times, and payouts took up to 6 blocks. A later pair of runs had at most 2, with this version and with release 0.5.0.
- Larger blocks than the profile's. By calculation, with 8 owners and over 2 MB, both kinds of shards together exceed the 4 MiB a second that a peer reads.
- A proxy without `X-Forwarded-For`, behind which distant signers look near.
- A peer that floods forged manifests. By reading, it gets one failed verification for each connection, and a block keeps at most four regional manifests.
- A candidate that joins.
