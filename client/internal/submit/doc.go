// Package submit decides when and where signed transactions are sent, and when they have ended. Its Machine has no I/O, timer
// or key: a driver passes in time and events, and carries out the outputs. The TypeScript client has the same machine, and
// both pass the scripts in testdata/client.
//
// Invariant: a transaction is signed once, and fails only once its sequence number is final for another transaction. A proxy or
// a node may hold a copy, so a refusal, an expiry or an overload proves nothing. It only makes the machine ask for a no-op with
// that number. The one exception is Config.ShedTimeout.
package submit
