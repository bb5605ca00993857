// Package store keeps the derived chain and its state on disk.
//
// One synced write replaces a branch and extends the head, and no reader sees it earlier. So after a crash the store has
// every block that it has ever shown as final, and its head has not moved back.
package store
