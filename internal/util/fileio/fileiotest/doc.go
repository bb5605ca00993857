// Package fileiotest gives tests temporary directories in memory.
package fileiotest
