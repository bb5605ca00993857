// Package periodtest holds only a test: the product's source has no number of blocks that stands for a duration.
package periodtest
