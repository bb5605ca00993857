// Package resumption is a node's part when the ledger resumes from disks that may be old. Like the controller, it has no
// I/O and no clock. It is a separate state machine, so that it runs in every state of the controller.
//
// Such a ledger signs a proposal, and waits for reports: the proposal's nonce and a node's newest signed headers, signed with
// the node's keys. The ledger judges them, so a node reports for any proposal that the producer signed.
// It signs no report for a retired key's proposal.
//
// Invariant: a report has no header below those that the node had when it received the proposal.
//
// While no block arrives, a node asks all its ledger endpoints and a few peers for a proposal, and sends its report back by
// the same route. So neither a lost ledger link nor a lying endpoint keeps it from reporting.
package resumption
