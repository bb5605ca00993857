// Package traderload times a network as its traders see it. Each trader has its own key, client, connections and
// forwarded address, and sends one operation in each transaction through gateways.
//
// The load is open-loop: a call starts on schedule whether or not earlier ones have returned, and its latency counts
// from its scheduled time. Worker processes make the calls and record them. Their parent then replays the final chain,
// checks each record against it, and produces a Report. The Reports of several machines can be merged.
package traderload
