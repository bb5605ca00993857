// Package datadir locks the directory of a replica or a mirror, and reads and writes its manifest and its constant files.
package datadir
