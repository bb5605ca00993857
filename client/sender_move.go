package client

import (
	"time"

	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// A faster node is selected only if its stream is live within moveTimeout.
const moveTimeout, movePollInterval = 2 * time.Second, 50 * time.Millisecond

func (h linkHandler) HandleSlowNode() {
	h.sender.update(func() {
		if !h.sender.isClosed {
			h.sender.workers.Go(func() { h.sender.moveToFasterNode(h.node) })
		}
	})
}

// moveToFasterNode changes only where later calls go. Node keeps the transactions that it has, so none is sent again.
func (s *Sender) moveToFasterNode(node int) {
	fasterNode, found := s.client.caller.FindFasterNode(s.lifetime, node, nodepool.Comparison{
		GenesisHash: s.network.GenesisHash, BlockInterval: s.blockInterval,
		GetVerifiedHeight: func() uint64 { head, _ := s.heads.GetNewest(); return head.Height },
	})
	var oldStream, newStream transport.Stream
	s.update(func() {
		if found = found && !s.isClosed; found {
			oldStream, newStream = s.getLink(node).(transport.Stream), s.getLink(fasterNode).(transport.Stream)
		}
	})
	if !found {
		return
	}
	newStream.Connect()
	for deadline := time.Now().Add(moveTimeout); !newStream.IsConnected(); {
		if time.Now().After(deadline) || !wait.Sleep(s.lifetime, movePollInterval) {
			newStream.Retire()
			return
		}
	}
	s.client.caller.SelectFasterNode(node, fasterNode)
	oldStream.Retire()
	s.update(s.machine.RetryCredit)
}
