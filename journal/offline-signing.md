# Offline signing

## Problem

An owner key had to be on a machine that reaches a node, because each command read the network, signed and submitted.

## Decisions

The alternatives were rejected on paper.

| Question | Choice | Rejected |
|---|---|---|
| How does a command build without signing? | A `Trader` without a key makes the usual checks and returns the transaction in an error. Every command that sends gets `--unsigned` from one place. | A builder for each command, which would repeat its checks. |
| What does the signer read? | A description decoded from the bytes to be signed. | Readable operations in the file: the online machine could make them differ from the bytes. |
| Where do symbols and decimals come from? | The file, checked against `--genesis`. Base units are always shown. | Base units alone, in which an extra zero is easy to miss. |
| How long is a file valid? | 28,800 blocks. | For ever: whoever finds a forgotten file could submit it. |
| What does a second submission report? | An error. | The first outcome, which a script would count as a second payment. |
