# Bounding block time by the signers' clocks

## Problem

Two of three replicas restarted with clocks a day ahead. Their median dated a block a day ahead, and after the clocks were corrected,
ledger time stood still for that day (CLOCK-1). Only a single replica compared its clock with the signers'. Signed deadlines make this worse than a wrong date:
the wrong block ends every order and switch with a deadline.

## Options

| Option | Result |
|---|---|
| Remove the condition on the replica count | Not enough. A replica knows only the credentials that it has received since it started, and the restarted replica is often the new leader. |
| Without the signers' time, date the block at its parent's time plus the interval | Not built. It cannot be wrong in the irreversible direction, but the first block after a real halt would then end no deadline, which is what deadlines are for. |
| Bound block time from below too | Not built. An early timestamp is corrected by the next block, but signers with clocks ahead would cause the same irreversible jump. |
| Ask the other replicas, and wait for a bounded time | Chosen. |

The leader asks only if the next timestamp would exceed the expected one by a minute and it lacks the clocks of a threshold, so a healthy network and an ordinary failover pay nothing.
A replica passes on only the readings that it took itself. Otherwise a reading from a signer whose clock was once ahead would circulate for ever.

The wait ends after 30 s, because traders must be able to cancel while the signers are down. So the bound fails if a majority of the replicas has a wrong clock while no threshold of signers reaches any replica.

## Wrong guesses

- The first version began the wait when the block was due. After a restart that had already waited 60 s for a dead signer, it added 30 s for the same signer. The wait now counts from the start of the process.
- The timings of block stages used the bounded time. That would have recomputed the estimate for each signer's stream in each block, so they now use the offset of the last block.

## Cost

If a threshold of signers is over a minute behind, ledger time follows them, now also with several replicas.

## Independent test

Two of three replicas ran a day ahead, beside four signers: after a rolling restart, without the correct replica, after a restart of all, and after a power loss.
The head's timestamp stayed within 0.2 s of the true time. A correct ledger that had been down for 65 s had new blocks after 13 s, of which 10 are for objections.
Devnets of one and three replicas that had been down as long were ready in 1 and 3 s.
