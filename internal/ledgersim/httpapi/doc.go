// Package httpapi holds what the HTTP servers of a replica and of a mirror share: the identity and class of each client,
// the limits on its requests, the slots for requests that go to the leader, and the encoding of responses and errors.
package httpapi
