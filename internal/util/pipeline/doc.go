// Package pipeline overlaps two stages of work on a stream of blocks: one goroutine receives, verifies
// and decodes the next blocks while another applies the current one. See journal/replay-pipeline.md.
package pipeline
