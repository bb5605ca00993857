package service

import (
	"context"
	"net/http"
	"time"
)

// SetHeadCheckEnd replaces the earliest end of the check that has begun.
func (p *Producer) SetHeadCheckEnd(endTime time.Time) {
	changed := *p.replica.headCheck.Load()
	changed.endTime = endTime
	p.replica.headCheck.Store(&changed)
}

// MayProduceBlock reports, without waiting, whether Run would produce a block that is due.
func (p *Producer) MayProduceBlock() bool {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	leadership, _ := p.replica.group.GetLeadership()
	return leadership != nil && p.replica.waitForHeadCheck(ctx, leadership, p.replica.beginHeadCheck(leadership))
}

// PostLostHeads handles request as if an exiting leader had sent it.
func (p *Producer) PostLostHeads(request *http.Request) error {
	_, err := p.replica.postLostHeads(request)
	return err
}
