//go:build !linux

package tcpsocket

import (
	"io"
	"time"
)

// GetReceiveIdleTime returns 0 outside Linux.
func GetReceiveIdleTime(io.Closer) time.Duration { return 0 }

// GetRoundTripMin finds nothing outside Linux.
func GetRoundTripMin(io.Closer) (roundTrip time.Duration, found bool) { return 0, false }
