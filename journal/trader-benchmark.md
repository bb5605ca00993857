# The trader benchmark

The earlier benchmarks sent large transactions straight to the ledger. They reported payouts in one block while real clients waited
up to 55 s or failed. `kaldera bench traders` uses only the public client.

| Question | Choice | Rejected |
|---|---|---|
| When does a call start? | On a Poisson schedule, with latency counted from the scheduled time | After the previous call returns. A slow network would then get less load and look better. |
| How do traders get coins on the exchange? | The trace's genesis allocates them | Deposits, which take 40,000 traders 80 blocks before each run |
| How is a call found on the chain? | By trader, kind, and order id or amount | By transaction id. A failed call has none, and a request that was signed twice has two, and those are the faults to find. |
| Who checks the calls? | Each shard replays the chain and reports exact histograms (75 KB for a short run) | One checker, which would need every call's record: 3 million in a five-minute run |
| How many processes? | As many as the file descriptor limit requires | One. A hard limit of 20,000 descriptors holds about 5,000 traders. |
| When is the generator the limit? | When its own timers run over 100 ms late | By processor use. It is low on average, while all responses arrive just after a block, and a generator that other processes starve uses little. |

That check mattered at once. A generator with low priority on a busy machine reported 1,364 failed withdrawals, and timers that were
40 s late. At normal priority on a quieter machine, all 40,000 succeeded.

The first version did not bound its open calls, and its workers were killed for lack of memory when an overloaded network stopped
answering. It now fails calls beyond 150,000 and reports itself as the limit.
