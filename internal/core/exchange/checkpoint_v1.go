package exchange

import "github.com/kaldera-market/kaldera/protocol"

// HasCheckpoints is false under rules version 1, whose batches carry no checkpoint and whose account leaves
// lack the held amounts.
func (s *summary) HasCheckpoints() bool { return s.registry.Parameters()[protocol.RulesVersion] > 1 }
