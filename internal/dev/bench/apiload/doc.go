// Package apiload measures a running node's API under load and checks the responses.
//
// The load is open-loop: each request has a scheduled time and its latency counts from that time,
// so a stall of the node shows in every request that it delays.
package apiload
