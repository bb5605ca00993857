// Package deriver connects a store, its follower, the relay and the API into the process "kaldera-evm run".
package deriver
