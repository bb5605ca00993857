// Package archivetest damages archives in the ways that every reader must survive.
package archivetest
