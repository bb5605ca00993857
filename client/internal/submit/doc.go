// Package submit decides when a call may be signed, where its transaction is sent, and when it has ended. Its Machine has no I/O, timer
// or key: a driver passes in time and events, and carries out the outputs. The TypeScript client has the same machine, and
// both pass the scripts in testdata/client.
//
// Invariant: a transaction is signed once, and fails only once its sequence number is final for another transaction. A proxy or
// a node may hold a copy, so a refusal, an expiry or an overload proves nothing. It only makes the machine ask for a no-op with
// that number. So that an overload rarely needs one, a call gets its sequence number only once the selected node has credit for it.
package submit
