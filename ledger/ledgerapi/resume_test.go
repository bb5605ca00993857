package ledgerapi

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const resumeChainID = "resume"

var resumeProducer, resumeSigner = ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})

func signHeads(firstHeight uint64) (heads SignedHeads) {
	var parent ledger.Hash
	for offset := range uint64(SignedHeadsMax) {
		block := ledger.Block{Header: ledger.Header{Height: firstHeight + offset, Parent: parent}}
		block.Sign(resumeChainID, resumeProducer)
		parent, heads.Headers = block.ComputeHash(resumeChainID), append(heads.Headers, block.EncodeHeader())
	}
	return heads
}

func TestProposalSignatureCoversEveryField(t *testing.T) {
	signed := Proposal{Nonce: ledger.Hash{1}, Head: ledger.BlockRef{Height: 5, Hash: ledger.Hash{2}}, TimeMs: 7}
	signed.Sign(resumeChainID, resumeProducer)
	require.NoError(t, signed.Verify(resumeChainID, resumeProducer.PublicKey()))
	require.ErrorContains(t, signed.Verify("other", resumeProducer.PublicKey()), "not signed")
	for _, change := range []func(*Proposal){
		func(p *Proposal) { p.Nonce[0]++ }, func(p *Proposal) { p.Head.Height++ }, func(p *Proposal) { p.Head.Hash[0]++ }, func(p *Proposal) { p.TimeMs++ },
	} {
		changed := signed
		change(&changed)
		require.ErrorContains(t, changed.Verify(resumeChainID, resumeProducer.PublicKey()), "not signed")
	}
}

// HEADS-1: a relay could replace a signer's heads by older ones of the same length.
func TestRelayCannotChangeTheHeadersOrTheNonceOfAReport(t *testing.T) {
	signed := require.Value(SignReport(resumeChainID, ledger.Hash{1}, signHeads(40), []*ledger.PrivateKey{resumeSigner}))
	require.Equal(t, 42, require.Value(signed.Verify(resumeChainID, resumeProducer.PublicKey()))[2].Height)
	for _, change := range []func(*Report){
		func(r *Report) { r.Nonce[0]++ }, func(r *Report) { r.Headers = signHeads(10).Headers },
		func(r *Report) { r.Headers = r.Headers[:2] }, func(r *Report) { r.Headers = nil },
	} {
		changed := signed
		change(&changed)
		_, err := changed.Verify(resumeChainID, resumeProducer.PublicKey())
		require.ErrorContains(t, err, "the report is not signed")
	}
	signed.Signatures = slices.Repeat(signed.Signatures, ReportKeysMax+1)
	_, err := signed.Verify(resumeChainID, resumeProducer.PublicKey())
	require.ErrorContains(t, err, "the maximum is 16")
}

func FuzzVerifyReport(f *testing.F) {
	signed := require.Value(SignReport(resumeChainID, ledger.Hash{1}, signHeads(40), []*ledger.PrivateKey{resumeSigner}))
	f.Add(require.Value(json.Marshal(signed)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var report Report
		if json.Unmarshal(encoded, &report) != nil {
			return
		}
		headers, err := report.Verify(resumeChainID, resumeProducer.PublicKey())
		isSigned := slices.Contains(report.Signatures, signed.Signatures[0])
		if err == nil && isSigned && (report.Nonce != signed.Nonce || len(headers) != SignedHeadsMax) {
			t.Errorf("the signature of another report is valid for %s", encoded)
		}
	})
}
