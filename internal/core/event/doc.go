// Package event describes what one block did to the exchange. The state machine produces the
// events; signing, history, streams and the audit consume them.
//
// Events are a pure function of the chain but are not part of the state hash. A Block is immutable
// once returned and shares no mutable memory with the state, so any goroutine may read it.
package event
