package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// EndpointBytesMax caps SetEndpoint.Endpoint.
const EndpointBytesMax = 260

// Bond moves Amount of the bond asset from the owner's exchange balance into its bond. The first
// bond must reach the minimum and registers the owner as a candidate. A bond revokes an Unbond.
type Bond struct{ Amount uint64 }

// Unbond (sent by an owner) asks to leave. The bond and unclaimed fees return to the owner's
// balance once the operator is out of the custody authority and the unbonding period has passed.
type Unbond struct{}

// SetSigningKey (sent by an owner) names or replaces its node's signing key.
type SetSigningKey struct {
	Key ledger.PublicKey
	// Proof shows that the holder of Key agrees, so that nobody can register another's key.
	Proof ledger.Signature
}

// Approve (sent by a signer's owner) gives or revokes its approval of the candidate with that owner
// address. Only rules version 1 accepts it: it names no amount. ApproveBond replaces it.
type Approve struct {
	Candidate ledger.Address
	Revoke    bool
}

// Vote (sent by a signer's owner) supports setting Parameter to Value from block ActivationHeight
// on. It passes when the threshold weight has cast identical votes before that block. It replaces
// the owner's earlier vote on Parameter.
type Vote struct {
	Parameter        Parameter
	Value            uint64
	ActivationHeight uint64
}

// ClaimFees (sent by an owner) moves its accrued fees to its exchange balance.
type ClaimFees struct{}

// Heartbeat (sent by a signing key) reports the node's last final height and its state hash.
type Heartbeat struct {
	FinalHeight uint64
	StateHash   ledger.Hash
}

// SetEndpoint (sent by a signing key or an owner) publishes the host:port that peers dial.
type SetEndpoint struct{ Endpoint string }

// PriceFeed (sent by a signing key or an owner) reports one price for each primary market, indexed by
// MarketID. A price of 0 abstains for that market.
type PriceFeed struct{ Prices []uint64 }

// NewSetSigningKey returns the operation by which owner registers signingKey.
func NewSetSigningKey(chainID ledger.ChainID, owner ledger.Address, signingKey *ledger.PrivateKey) SetSigningKey {
	return SetSigningKey{Key: signingKey.PublicKey(), Proof: signingKey.Sign(ledger.ComputeKeyProofDigest(chainID, owner))}
}

// VerifyProof reports whether the holder of o.Key agreed to sign for owner, and custody on chainID can verify its signatures.
func (o SetSigningKey) VerifyProof(chainID ledger.ChainID, owner ledger.Address) bool {
	return o.Key.IsEVM() == chainID.IsEVM() && o.Key.Verify(ledger.ComputeKeyProofDigest(chainID, owner), o.Proof)
}

func (o Bond) appendTo(buffer []byte) []byte {
	return codec.AppendUint(append(buffer, kindBond), o.Amount)
}

func (Unbond) appendTo(buffer []byte) []byte { return append(buffer, kindUnbond) }

func (o SetSigningKey) appendTo(buffer []byte) []byte {
	return append(append(append(buffer, kindSetSigningKey), o.Key[:]...), o.Proof[:]...)
}

func readSetSigningKey(reader *codec.Reader) (operation SetSigningKey) {
	reader.ReadFixed(operation.Key[:])
	reader.ReadFixed(operation.Proof[:])
	return operation
}

func (o Approve) appendTo(buffer []byte) []byte {
	return codec.AppendBool(append(append(buffer, kindApprove), o.Candidate[:]...), o.Revoke)
}

func readApprove(reader *codec.Reader) (operation Approve) {
	reader.ReadFixed(operation.Candidate[:])
	operation.Revoke = reader.ReadBool()
	return operation
}

func (o Vote) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, kindVote, byte(o.Parameter)), o.Value)
	return codec.AppendUint(buffer, o.ActivationHeight)
}

func (ClaimFees) appendTo(buffer []byte) []byte { return append(buffer, kindClaimFees) }

func (o Heartbeat) appendTo(buffer []byte) []byte {
	return append(codec.AppendUint(append(buffer, kindHeartbeat), o.FinalHeight), o.StateHash[:]...)
}

func readHeartbeat(reader *codec.Reader) Heartbeat {
	heartbeat := Heartbeat{FinalHeight: reader.ReadUint()}
	reader.ReadFixed(heartbeat.StateHash[:])
	return heartbeat
}

func (o SetEndpoint) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(append(buffer, kindSetEndpoint), o.Endpoint)
}

func (o PriceFeed) appendTo(buffer []byte) []byte {
	return codec.AppendUints(append(buffer, kindPriceFeed), o.Prices)
}
