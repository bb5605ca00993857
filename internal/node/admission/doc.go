// Package admission decides whose work a node takes. It has no configured capacity.
//
// Each class of work has one Share: a token bucket for each client, all of which fill at one rate. That rate is the
// class's limit for a client until work waits for the node. It then falls to the highest rate whose sum over the clients
// the node sustains, so only the busiest clients are slowed. The trader stream reports a bucket's balance as credit, and an
// HTTP request is refused while the balance is not positive. A Window also bounds what one stream has waiting for block space.
// Backpressure caps the orders of all clients while the signers lag.
package admission
