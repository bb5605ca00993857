package consensus_test

import (
	"context"
	"errors"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

const (
	callTimeoutMs    = 4000
	joinRetryDelayMs = 100
)

var errNoAnswer = errors.New("a replica did not answer")

// joinCoroutine runs the blocking Storage.Join in steps between the simulation's events.
type joinCoroutine struct {
	suspendJoin func(struct{}) bool
	resumeJoin  func() (struct{}, bool)
	stopJoin    func()
	joinErr     error
}

func (p *process) startJoin(previous *consensus.RejoinError) {
	p.resumeJoin, p.stopJoin = iter.Pull(func(suspend func(struct{}) bool) {
		p.suspendJoin = suspend
		for p.process == p {
			if p.joinErr = p.storage.Join(context.Background(), p, previous); !errors.Is(p.joinErr, consensus.ErrNotJoined) {
				return
			}
			p.scheduleTask(joinRetryDelayMs, p.continueJoin)
			suspend(struct{}{})
		}
	})
	p.continueJoin()
}

func (p *process) continueJoin() {
	if _, isSuspended := p.resumeJoin(); isSuspended {
		return
	}
	err := p.joinErr
	if err == nil {
		p.logEvent("replica %d has joined: %+v", p.index, p.storage.GetStatus())
		p.isRolledBack, p.mayResumeAlone = false, true
		p.node, err = consensus.NewNode(p.storage, p.random.Uint64())
	}
	p.finishStep(err)
}

// callReplicas runs serve on each replica of indexes, and returns the answers that arrive within callTimeoutMs.
func callReplicas[Answer any](p *process, indexes []int, serve func(remote *process, reply func(Answer))) ([]Answer, error) {
	var answers []Answer
	isWaiting := true
	endWait := func() {
		if isWaiting {
			isWaiting = false
			p.continueJoin()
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
	if !p.suspendJoin(struct{}{}) {
		return nil, errNoAnswer
	}
	if len(answers) < len(indexes) {
		return slices.Clone(answers), errNoAnswer
	}
	return answers, nil
}

func (p *process) QueryStatuses(_ context.Context, incarnation uint64) ([]consensus.Status, error) {
	var announced consensus.Incarnations
	announced[p.index] = incarnation
	others := slices.Delete([]int{0, 1, 2, 3, 4}[:len(p.replicas)], p.index, p.index+1)
	if len(others) == 0 {
		return nil, nil
	}
	return callReplicas(p, others, func(remote *process, reply func(consensus.Status)) {
		if err := remote.storage.SaveIncarnations(announced); err != nil {
			remote.finishStep(err)
			return
		}
		reply(remote.storage.GetStatus())
	})
}

func (p *process) CommitBarrier(_ context.Context, index int) (store.Position, error) {
	positions, err := callReplicas(p, []int{index}, func(remote *process, reply func(store.Position)) {
		remote.barrierReplies = append(remote.barrierReplies, reply)
	})
	if err != nil {
		return store.Position{}, err
	}
	return positions[0], nil
}

func (p *process) FetchTail(_ context.Context, index int, previous store.Position) ([]*raftpb.Entry, error) {
	tails, err := callReplicas(p, []int{index}, func(remote *process, reply func([]*raftpb.Entry)) {
		if tail, err := remote.storage.ExportTail(previous); err == nil {
			reply(tail)
		}
	})
	return slices.Concat(tails...), err
}

func (p *process) CopyState(_ context.Context, index int) error {
	chains, err := callReplicas(p, []int{index}, func(remote *process, reply func([]block)) { reply(slices.Clone(remote.disk.chain)) })
	if err != nil || len(chains[0]) < len(p.disk.chain) {
		return errNoAnswer
	}
	if own, copied := p.disk.getHead(), chains[0][len(chains[0])-1].head; copied.Height < own.Height || !copied.hasAncestor(own.getFinal()) {
		return errors.New("the replicas have different final blocks")
	}
	p.disk.chain = chains[0]
	return nil
}
