// Package regions emulates the regions of a reference network on one Linux machine. Each region is a network namespace with one
// address, and this process delays the IP packets between them. Bandwidth is not limited.
package regions
