package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestWrongHashIsReportedUnlessTheNodeIsDeclaredFaulty(t *testing.T) {
	key := replaytest.SigningKey(1)
	signCheckpoint := func(checkpoint protocol.Checkpoint) protocol.Attestation {
		return protocol.SignCheckpoint(replaytest.ChainID, checkpoint, key)
	}
	for expected, publish := range map[string]func(*fixture, protocol.Attestation){
		"P5 attested state hash 01": func(f *fixture, attestation protocol.Attestation) {
			attestation.StateHash = ledger.Hash{1}
			f.RecordAttestation(signCheckpoint(attestation.Checkpoint))
		},
		"P5 attested state hash 02": func(f *fixture, _ protocol.Attestation) {
			f.RecordAttestation(signCheckpoint(protocol.Checkpoint{Height: f.Height() + 1, StateHash: ledger.Hash{2}}))
			f.produceBlock()
		},
		"P5 invalid signature": func(f *fixture, attestation protocol.Attestation) {
			attestation.Signature[0] ^= 1
			f.RecordAttestation(attestation)
		},
		"P5 sent a heartbeat": func(f *fixture, _ protocol.Attestation) {
			f.produceBlock(f.NewOperations(key.Address(), protocol.Heartbeat{StateHash: ledger.Hash{1}}))
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t)
			f.produceBlock(f.NewOperations(alice, protocol.Bond{Amount: replaytest.Bond},
				protocol.NewSetSigningKey(replaytest.ChainID, alice, replaytest.TraderKey(1))))
			// A candidate's wrong hash is no violation.
			f.produceBlock(f.NewOperations(bob, protocol.Heartbeat{StateHash: ledger.Hash{1}}))
			f.RecordAttestation(signCheckpoint(f.chain.Head()))
			if count := f.expectViolations(Conditions{}).Evidence.P5.ComparedHashCount; count != operatorCount+2 {
				t.Errorf("%d hashes were compared, expected %d", count, operatorCount+2)
			}
			publish(f, signCheckpoint(f.chain.Head()))
			f.expectViolations(Conditions{}, expected)
			declared := Conditions{FaultyKeys: []ledger.PublicKey{key.PublicKey()}}
			if count := f.expectViolations(declared).Evidence.P5.FaultyHashCount; count != 1 {
				t.Errorf("faulty hash count is %d, expected 1", count)
			}
		})
	}
}
