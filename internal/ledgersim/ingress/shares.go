package ingress

import (
	"math"
	"sync"
	"time"
)

// averagingTime is the time constant of the measured rates. It exceeds a round trip, so the shares settle.
const averagingTime = time.Second

// Shares divides the leader's rate between the replicas whose submissions it receives. Each may use what the others
// leave, and at least an equal part. It is safe for concurrent use.
type Shares struct {
	totalBytesPerSecond int
	countReplicas       func() int

	mutex sync.Mutex
	// bytesPerSecond holds each replica's moving average at updateTime.
	bytesPerSecond map[int]float64
	updateTime     time.Time
}

// NewShares returns the Shares of as many replicas as countReplicas returns.
func NewShares(totalBytesPerSecond int, countReplicas func() int) *Shares {
	return &Shares{totalBytesPerSecond: totalBytesPerSecond, countReplicas: countReplicas, bytesPerSecond: map[int]float64{}, updateTime: time.Now()}
}

// RecordUpload counts a body that the replica at replicaIndex has admitted, and returns the rate for its Queue.
func (s *Shares) RecordUpload(replicaIndex, bodyBytes int) (bytesPerSecond int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	decay := math.Exp(-now.Sub(s.updateTime).Seconds() / averagingTime.Seconds())
	s.updateTime = now
	unused := float64(s.totalBytesPerSecond)
	for index := range s.bytesPerSecond {
		if s.bytesPerSecond[index] *= decay; index != replicaIndex {
			unused -= s.bytesPerSecond[index]
		}
	}
	s.bytesPerSecond[replicaIndex] += float64(bodyBytes) / averagingTime.Seconds()
	return max(int(unused), s.totalBytesPerSecond/s.countReplicas())
}
