// Package nodepool sends HTTP requests to one of several equivalent nodes. A Pool holds the one selected node, which reads and
// submissions share. A read leaves a node that fails, is stale or is silent; package submit decides that for submissions.
package nodepool
