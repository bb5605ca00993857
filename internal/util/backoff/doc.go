// Package backoff computes the exponential delays between retries. It has no clock.
package backoff
