// Package location opens the archive that a command line names. It is apart from package archive so that only the
// command links the S3 library.
package location
