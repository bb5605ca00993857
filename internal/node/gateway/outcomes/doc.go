// Package outcomes finds, in memory, what a recent transaction did and whether its payouts were paid.
// It holds the newest blocks, and each older transaction for as long as it waits for a payment.
package outcomes
