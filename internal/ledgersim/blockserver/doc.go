// Package blockserver serves the blocks of a feed over HTTP: whole, compressed or as shards, in the order of the network link.
package blockserver
