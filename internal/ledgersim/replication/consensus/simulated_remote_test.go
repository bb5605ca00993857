package consensus_test

import (
	"context"
	"errors"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	callTimeoutMs    = 4000
	joinRetryDelayMs = 100
)

var errNoAnswer = errors.New("a replica did not answer")

// coroutine runs a blocking call in steps between the simulation's events.
type coroutine struct {
	suspend func(struct{}) bool
	// resume continues the call, and handles its result once it has returned.
	resume, stop func()
}

func (c *coroutine) start(run, finish func()) {
	next, stop := iter.Pull(func(suspend func(struct{}) bool) {
		c.suspend = suspend
		run()
	})
	c.stop, c.resume = stop, func() {
		if _, isSuspended := next(); !isSuspended {
			finish()
		}
	}
	c.resume()
}

func (p *process) startJoin(previous *consensus.RejoinError) {
	p.joinCoroutine.start(func() {
		for p.process == p {
			if p.joinErr = p.storage.Join(context.Background(), p, previous); !errors.Is(p.joinErr, consensus.ErrNotJoined) {
				return
			}
			p.scheduleTask(joinRetryDelayMs, p.joinCoroutine.resume)
			p.joinCoroutine.suspend(struct{}{})
		}
	}, p.finishJoin)
}

func (p *process) finishJoin() {
	err := p.joinErr
	if err == nil {
		p.logEvent("replica %d has joined: %+v", p.index, p.storage.GetStatus())
		p.isRolledBack, p.mayResumeAlone = false, true
		p.node, err = consensus.NewNode(p.storage, p.random.Uint64())
	}
	p.finishStep(err)
}

// callReplicas runs serve on each replica of indexes, and returns the answers that arrive within callTimeoutMs.
func callReplicas[Answer any](p *process, caller *coroutine, indexes []int, serve func(remote *process, reply func(Answer))) ([]Answer, error) {
	var answers []Answer
	isWaiting := true
	endWait := func() {
		if isWaiting {
			isWaiting = false
			caller.resume()
		}
	}
	for _, index := range indexes {
		reply := func(answer Answer) {
			p.sendPacket(index, p.index, 0, func(recipient *process) {
				if answers = append(answers, answer); recipient == p && len(answers) == len(indexes) {
					endWait()
				}
			})
		}
		p.sendPacket(p.index, index, 0, func(remote *process) { serve(remote, reply) })
	}
	p.scheduleTask(callTimeoutMs, endWait)
	if !caller.suspend(struct{}{}) {
		return nil, errNoAnswer
	}
	if len(answers) < len(indexes) {
		return slices.Clone(answers), errNoAnswer
	}
	return answers, nil
}

func (p *process) QueryStatuses(_ context.Context, recipients []ledgerapi.Replica, announcement consensus.Announcement) ([]consensus.Status, error) {
	return p.queryStatuses(&p.joinCoroutine, recipients, announcement)
}

func (p *process) queryStatuses(caller *coroutine, recipients []ledgerapi.Replica, announcement consensus.Announcement) ([]consensus.Status, error) {
	var others []int
	for _, recipient := range recipients {
		others = append(others, recipient.Index)
	}
	slices.Sort(others)
	if len(others) == 0 {
		return nil, nil
	}
	return callReplicas(p, caller, others, func(remote *process, reply func(consensus.Status)) {
		if err := remote.storage.ReceiveAnnouncement(announcement); err != nil {
			remote.finishStep(err)
			return
		}
		reply(remote.storage.GetStatus())
	})
}

func (p *process) CommitBarrier(_ context.Context, index int) (store.Position, error) {
	positions, err := callReplicas(p, &p.joinCoroutine, []int{index}, func(remote *process, reply func(store.Position)) {
		remote.barrierReplies = append(remote.barrierReplies, reply)
	})
	if err != nil {
		return store.Position{}, err
	}
	return positions[0], nil
}

func (p *process) FetchTail(_ context.Context, index int, previous store.Position) ([]*raftpb.Entry, error) {
	tails, err := callReplicas(p, &p.joinCoroutine, []int{index}, func(remote *process, reply func([]*raftpb.Entry)) {
		if tail, err := remote.storage.ExportTail(previous); err == nil {
			reply(tail)
		}
	})
	return slices.Concat(tails...), err
}

func (p *process) CopyState(_ context.Context, index int) error {
	chains, err := callReplicas(p, &p.joinCoroutine, []int{index}, func(remote *process, reply func([]block)) { reply(slices.Clone(remote.disk.chain)) })
	if err != nil || len(chains[0]) < len(p.disk.chain) {
		return errNoAnswer
	}
	if own, copied := p.disk.getHead(), chains[0][len(chains[0])-1].head; copied.Height < own.Height || !copied.hasAncestor(own.getFinal()) {
		return errors.New("the replicas have different final blocks")
	}
	p.disk.chain = chains[0]
	return nil
}
