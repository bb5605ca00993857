# Page faults of a growing heap

**Problem.** On separate machines a gateway needed 75 to 150 ms for a block that a signer applied in 60, and the tables blamed slow machines. A trace on one machine showed the same gateway
matching equal blocks in 15 ms and then in 100 to 400. A fifth of its profile was `runtime.asyncPreempt`, under the functions that first write a block's events and records. That is how a long page fault looks.

The machine is a virtual one whose host backs memory on demand, and takes free pages back. Writing to 1 GiB of new huge pages took **8 to 18 ms for each MiB** of the first 320, and 0.13 ms for pages that
the host already backed. A gateway may collect only after 1 GiB of garbage. So when the load rises, it takes about 500 faults of 20 to 35 ms, on whichever goroutine allocates, and often under a lock.
We did not measure the faults on the separate machines.

| Option | Judgement |
|---|---|
| Allocate less | Done for the outcome index, which copied every order event. The heap then reaches its goal later, but takes as many faults. |
| Collect more often | Not built. One collection stalls a saturated gateway ([gateway-overload.md](gateway-overload.md)). |
| Prepare the event lists on another core | Not built. A fault hits any allocation, and those lists are under half of them. |
| Allocate and touch a ballast | Not built. It counts toward the goal, and the runtime returns it once it is free. |
| **Populate the heap's range up to the collector's goal, in the background** | Chosen. `MADV_POPULATE_WRITE` changes no content, so it needs no cooperation from the runtime. |

Once a second, `hugepage.PrefaultHeap` counts the resident pages of the advised range. If they are fewer than the goal, it populates the lowest missing ones, which the allocator uses first.

Milliseconds, on 16 cores of a busy 32-core machine, alternately, with one binary in which only that goroutine was switched off:

    kaldera bench traders --profile fast --gateway-count 2 --signers 4 --traders 4000 --traders-per-connection 4 \
        --rate 6000 --maker-rate 71000 --idle-orders 100000 --duration 12s

| | Without | With |
|---|---|---|
| A gateway's block, from its arrival at the replay to its outcomes: median | 88, 19, 223 | 21, 16, 28 |
| Its 90th percentile | 353, 61, 488 | 38, 25, 45 |
| Order p99 | 1,510, 480, 3,310 | 320, 300, 330 |
| Withdrawal p99 | 2,630, 1,090, 4,620 | 560, 550, 560 |

Each run with the prefault directly followed one without, whose freed pages the host may still have backed. The second run without it had that advantage too.
In an earlier pair at the full peak, a gateway's samples in `asyncPreempt` fell from 1.3 s to under 0.2 s in 15 s, and the prefault took 1.2 s. The machine was too overloaded then for any gain in latency.

**Cost.** An idle node's resident memory is its heap's goal and not its use: up to 1 GiB more on a gateway, and half of the live heap on a signer. A busy node reached that anyway, and the soft memory limit bounds the goal.
A heap whose goal is below 384 MiB is left alone: [a devnet used twice the memory](bugs/devnet-prefault-memory.md), and [one client's requests cost twice as much](bugs/PUBLIC-6-prefault-multiplies-held-requests.md).

**Not covered.** The ledger's processes, kernels before 5.14, and systems on which the node advises no huge pages, because they are always or never on.
