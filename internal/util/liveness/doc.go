// Package liveness replaces a server that has stopped, long before a timeout on its stream could.
//
// A quiet stream proves nothing, because its source may be electing a leader or be busy. So a Monitor also pings the server, and leaves
// it only if that stays unanswered while another server answers.
package liveness
