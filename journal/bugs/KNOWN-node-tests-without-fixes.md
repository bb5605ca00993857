# The node's regression tests, run without their fixes

A model that had not written the fixes disabled each one and ran its test.

| Bug | Disabled | Result |
|---|---|---|
| KNOWN-1 | The node's use of a difference | Both tests of package `delivery` fail. |
| KNOWN-1 | The ledger's stream of differences | The test hung until `go test` ended it. It now has a timeout, and fails. |
| KNOWN-19 | The requests to old peers; then the condition for them | The tests fail. |
| NODE-7 | The rule that only a probe ends an outage; then the `stale` mark while catching up | Each test fails. |
| NODE-20 | The saved blocks | The test fails, for the final height (NODE-21) and for the history's 503. |
| NODE-23 | The reported state | The test fails. |
| NODE-24 | The wait for a live route | The test fails. |
| LEDGER-21 | The concurrent calls | The test fails. |
| DOCS-9 | The halted node's refusal to attest | The tests fail. |

Four of these tests call the fixed function directly, so they cannot notice a node that does not call it. `internal/node/wiring_test.go` now runs a whole node
for NODE-7, NODE-24, KNOWN-19 and LEDGER-21. Each of its tests fails if the node omits that call.
