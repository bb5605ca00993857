# What remains of the code for release 0.4.0

Release 0.5.0 ran beside processes of 0.4.0. This release runs only beside 0.5.0, and still opens the stored data of every release.

| Code | Decision |
|---|---|
| Peer protocol 4 | Deleted. The handshake fails. |
| A replica's status without memberships, its separate incarnation query, and pre-votes without a rank | Deleted. Such a status or query is now an error that names 0.5.0. Replicas of 0.5.0 send and read the announcement. |
| The tracking of followers that cannot decode header version 2, in replicas and mirrors | Deleted. `ledger upgrade` stays for stored chains, and still checks the signers' announcements. Readers still send `header_v2`, which a ledger of 0.5.0 expects. |
| The Go client's use of a node without a network id | Deleted. |
| `ConfirmOnSecondNode` and `NewRelay` | Deleted. The changelog has the replacements, and the manual of 0.5.0 names neither. |
| The second parameter of `GetBlockIntervalMs` | Kept, because [the market maker of 0.5.0 passes it](bugs/BIDS-703-released-example-does-not-compile.md). |
| `faults_file` and the snapshot intervals in `node.toml` | Kept. Releases up to 0.4.0 wrote them into every file, and unknown keys are errors. |
| `awaits_heads` in a watermark | Kept, because it is stored. |
| Showing the saved heads to an endpoint that refuses to name a proposal | Kept. A present replica refuses too, if it cannot reach the proposer. |
| `Policy.LimitOrders` | Kept. It is no option: the server's tests need it to set a limit from another package. |

A leader of 0.5.0 asks every replica for its followers before it upgrades the headers, so it refuses `ledger upgrade` while a replica has this release. Upgrade the headers first, or the replicas.
