package ledgerapi

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// The routes through which a ledger without a leader collects the nodes' evidence.
const (
	ResumePath  = "/v1/resume"
	ReportsPath = "/v1/resume/reports"
)

// ReportKeysMax caps the signatures of a Report.
const ReportKeysMax = 16

// Proposal announces that the ledger intends to continue after Head, and asks every node for a Report.
type Proposal struct {
	// Nonce is random, so no Report that was signed before the proposal counts for it.
	Nonce ledger.Hash     `json:"nonce"`
	Head  ledger.BlockRef `json:"head"`
	// TimeMs is the replica's clock when it signed this copy. It only orders the copies that peers relay.
	TimeMs uint64 `json:"time_ms"`
	// Handovers leads to the key of Signature, for a node that has missed one.
	Handovers ledger.Handovers `json:"handovers,omitempty"`
	Signature ledger.Signature `json:"signature"`
}

func (p Proposal) computeDigest(chainID ledger.ChainID) ledger.Hash {
	numbers := codec.AppendUint(codec.AppendUint(nil, p.Head.Height), p.TimeMs)
	return ledger.ComputeDigest("ledger/resume-proposal", chainID, p.Nonce[:], p.Head.Hash[:], numbers)
}

// Sign sets p.Signature.
func (p *Proposal) Sign(chainID ledger.ChainID, producer *ledger.PrivateKey) {
	p.Signature = producer.Sign(p.computeDigest(chainID))
}

// Verify returns an error unless producer has signed p.
func (p Proposal) Verify(chainID ledger.ChainID, producer ledger.Producer) error {
	key, err := producer.SelectKey(chainID, p.Handovers)
	if err != nil {
		return fmt.Errorf("proposal %s: %w", p.Nonce, err)
	}
	if !key.Verify(p.computeDigest(chainID), p.Signature) {
		return fmt.Errorf("proposal %s is not signed by producer %s of chain %q", p.Nonce, key, chainID)
	}
	return nil
}

// Report states a node's newest headers at a time after the Proposal with Nonce. It is self-contained, so anybody may relay it.
type Report struct {
	Nonce ledger.Hash `json:"nonce"`
	// Headers is as in SignedHeads, or empty if the node has none.
	Headers [][]byte `json:"headers"`
	// Signatures may be empty. The report can then object to the proposal, but not support it.
	Signatures []ledger.KeySignature `json:"signatures"`
}

// SignReport signs nonce and heads with each of the first ReportKeysMax keys.
func SignReport(chainID ledger.ChainID, nonce ledger.Hash, heads SignedHeads, keys []*ledger.PrivateKey) (Report, error) {
	var headers []ledger.Header
	for _, encoded := range heads.Headers {
		header, err := ledger.DecodeHeader(encoded)
		if err != nil {
			return Report{}, err
		}
		headers = append(headers, header)
	}
	report, digest := Report{Nonce: nonce, Headers: heads.Headers}, computeReportDigest(chainID, nonce, headers)
	for _, key := range keys[:min(len(keys), ReportKeysMax)] {
		report.Signatures = append(report.Signatures, ledger.KeySignature{Key: key.PublicKey(), Signature: key.Sign(digest)})
	}
	return report, nil
}

func computeReportDigest(chainID ledger.ChainID, nonce ledger.Hash, headers []ledger.Header) ledger.Hash {
	fields := [][]byte{nonce[:]}
	for _, header := range headers {
		hash := header.ComputeHash(chainID)
		fields = append(fields, hash[:])
	}
	return ledger.ComputeDigest("ledger/resume-report", chainID, fields...)
}

// Verify returns r's headers if they are empty or valid SignedHeads, and every one of r.Signatures is valid.
func (r Report) Verify(chainID ledger.ChainID, producer ledger.Producer) (headers []ledger.Header, err error) {
	if len(r.Signatures) > ReportKeysMax {
		return nil, fmt.Errorf("signatures has %d elements, the maximum is %d", len(r.Signatures), ReportKeysMax)
	}
	if len(r.Headers) > 0 {
		if headers, err = (SignedHeads{Headers: r.Headers}).Verify(chainID, producer); err != nil {
			return nil, err
		}
	}
	digest := computeReportDigest(chainID, r.Nonce, headers)
	for _, signature := range r.Signatures {
		if !signature.Key.Verify(digest, signature.Signature) {
			return nil, fmt.Errorf("the report is not signed by key %s", signature.Key)
		}
	}
	return headers, nil
}

// ResumeStatus is the answer at ResumePath. Only Proposal is signed; the other fields inform operators.
type ResumeStatus struct {
	// Proposal is nil unless the ledger waits for reports.
	Proposal *Proposal `json:"proposal"`
	// SupportWeight must reach Threshold, which is 0 if the proposal needs no report.
	SupportWeight uint64 `json:"support_weight"`
	Threshold     uint64 `json:"threshold"`
	// MissingKeys holds the key of each seat that has not reported.
	MissingKeys []ledger.PublicKey `json:"missing_keys,omitempty"`
	// Objection, unless empty, describes the signed block that blocks the proposal.
	Objection string `json:"objection,omitempty"`
}
