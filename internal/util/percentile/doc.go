// Package percentile gives every report the same definition of a percentile.
package percentile
