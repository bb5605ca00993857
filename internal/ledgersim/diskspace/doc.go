// Package diskspace measures the free space of a ledger's file system, and makes the databases' writes wait while it is full.
package diskspace
