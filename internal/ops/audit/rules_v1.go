package audit

import "github.com/kaldera-market/kaldera/protocol"

var rulesV1 = rules{
	findVoidBallots:   (*Auditor).findVoidBallotsV3,
	parseMemo:         protocol.ParseDepositMemoV1,
	computeWeightMax:  func(_, next *signerSet, _ protocol.Parameters) uint64 { return next.computeInitialWeightMax() },
	getSeatedBondMin:  getSeatedBondMinV2,
	getFeedWeight:     func(*member) uint64 { return 1 },
	computeFeedQuorum: func(set *signerSet) uint64 { return uint64(2*len(set.Members)/3 + 1) },
}
