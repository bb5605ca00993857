// Package fileio reads text files as people save them, and replaces files so that they survive a power loss.
package fileio
