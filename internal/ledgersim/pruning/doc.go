// Package pruning deletes the old bodies of a replica or a mirror. It deletes a body only after it has read the same bytes back from
// every archive. See journal/archive.md.
package pruning
