# EVM-2: what it costs to fill an EVM height

**Found by:** It was a known issue of 699c950e, whose cost nobody had measured. It is open.

**Measurement:** `go -C evm test ./contracts -run Exhausting -v` runs a contract that repeats one call to custody in go-ethereum's interpreter, so it pays for no calldata. It multiplies one call's gas by the calls that fill the budget.

| The filler sends | Million gas in each height |
|---|---|
| Bundles of padding, without their transactions | 35.1 |
| Operations of 4,096 bytes | 36.4 |
| Ladders of five quotes | 47.2 |
| Forged signatures | 71.9 |
| Operations of one byte | 206.1 |

A log's 8 gas for each byte give a floor of 33.6 million. The filler must also precede its victims in the height. The test fails below 30 million.
