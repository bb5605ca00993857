// Package ingress limits the rate at which a ledger replica reads request bodies, so that submissions leave room
// on the leader's link for Raft and for custody's transactions.
//
// The rate follows from what blocks can hold, and not from the link. A body that waits in the Queue is unread, so
// TCP's flow control stops its sender. A refusal would not: the sender could start the next upload at once.
package ingress
