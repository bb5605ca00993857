# One table of cases for every client path

**Problem.** The answer to a call depended on the language, the transport and the ledger, and each test covered one combination, mostly against fake nodes.

**Options.**

- Text scripts, as in `testdata/client/delivery`. They drive a state machine without processes, and each language needs an interpreter.
- A table in the browser tests. Their geth devnet has timed blocks and no control of reorgs.
- A Go table with a driver for each language. It reuses the stepped networks of both ledgers, and the TypeScript client runs behind a small HTTP server. This was chosen.

A proxy in front of each client selects the transport, and holds a submission or an answer, so no case races a block. A driver names each ending from its client's manual, and the case then reads the
balances from the node and the ledger. Cases run concurrently with accounts of their own; the three that need exact blocks run alone.

**Numbers.** On 4 shared cores of a machine with a load above 100: 35 s on the simulated ledger, and 105 s on geth, whose blocks must be 1 s apart for orders to have conditions.

**Found.** [CALL-710](bugs/CALL-710-go-deadline-on-evm.md). Two differences remain, and are safe to repeat either way: a reduction whose read a cancel has overtaken fails in Go and is rejected in TypeScript, and only Go has a guard for far prices.

**Wrong guesses.** A deposit below the smallest withdrawal is still refunded, so it is no partial execution. The ledger does not put a cancel before a deposit of the same block; the proxy has to reorder them.
