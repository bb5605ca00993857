package httpapi

import "github.com/kaldera-market/kaldera/ledger/ledgerapi"

// The paths of the routes that a server treats specially.
const (
	SubmissionPath = "/v1/transactions"
	HeadsPath      = "/v1/heads"
)

// The patterns of the public routes that only the leader answers.
const (
	AccountPattern     = "GET /v1/accounts/{address}"
	SequencesPattern   = "GET /v1/sequences"
	TransactionPattern = "GET /v1/transactions/{id}"
	StatsPattern       = "GET /v1/stats"
	SubmissionPattern  = "POST " + SubmissionPath
	HeadsPattern       = "POST " + HeadsPath
	FaucetPattern      = "POST /v1/faucet"
)

// The patterns of the public routes that need no leader. While a proposal is open, HeadsPattern is one too.
const (
	ResumePattern  = "GET " + ledgerapi.ResumePath
	ReportsPattern = "POST " + ledgerapi.ReportsPath
)
