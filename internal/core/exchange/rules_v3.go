package exchange

import "github.com/kaldera-market/kaldera/protocol"

func (s *summary) isVersion3() bool { return s.registry.Parameters()[protocol.RulesVersion] == 3 }

// executorV3 replays a block of rules version 3. It overrides each method of bookRules that has changed since,
// and the earlier versions embed it. Its behaviour must never change.
type executorV3 struct{ *executor }
