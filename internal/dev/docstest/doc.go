// Package docstest checks the repository's Markdown files: their links and anchors, the tests that the
// manual cites, and that every page is listed in an index.
package docstest
