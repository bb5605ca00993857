package registry

import (
	"crypto/sha256"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ComputeHash commits to everything that AppendTo encodes, through the cached digests of the
// operators and sets.
func (r *Registry) ComputeHash() ledger.Hash {
	buffer := r.appendHeader(make([]byte, 0, 1024+sha256.Size*len(r.operators)))
	for _, operator := range r.operators {
		buffer = append(buffer, operator.digest[:]...)
	}
	return r.computeHash(buffer)
}

// freezeOperators computes the digest of each modified operator, which makes it immutable.
func (r *Registry) freezeOperators() {
	buffer := make([]byte, 0, 256)
	for _, operator := range r.operators {
		if operator.digest.IsZero() {
			operator.digest = sha256.Sum256(r.appendOperator(buffer, operator))
		}
	}
}

// AppendTo appends the encoding of the registry to buffer, for a snapshot.
func (r *Registry) AppendTo(buffer []byte) []byte {
	buffer = r.appendHeader(buffer)
	for _, operator := range r.operators {
		buffer = r.appendOperator(buffer, operator)
	}
	return r.appendExtension(buffer)
}

func (r *Registry) appendHeader(buffer []byte) []byte {
	buffer = appendPrimaryAmounts(appendFields(appendFields(buffer, r.listLeadingFields()), r.listIntegerFields()), r.feePool)
	for _, hash := range r.recentHashes {
		buffer = append(buffer, hash[:]...)
	}
	return codec.AppendCount(appendVotes(buffer, r.scheduled), len(r.operators))
}

// ReadRegistry reads the result of AppendTo and reports errors through reader. It accepts any input
// without panicking; the result is valid only if its hash is that of a replayed state.
func ReadRegistry(reader *codec.Reader, genesis *protocol.Genesis) *Registry {
	r := newEmptyRegistry(genesis)
	readFields(reader, r.listLeadingFields())
	readFields(reader, r.listIntegerFields())
	r.feePool = readPrimaryAmounts(reader)
	r.parameters.ResetUndefined()
	for market, price := range r.prices[:len(r.primary.Markets)] {
		if price == 0 {
			reader.Failf("market %d has price 0", market)
		}
	}
	for index := range r.recentHashes {
		reader.ReadFixed(r.recentHashes[index][:])
	}
	r.scheduled = readVotes(reader)
	r.operators = make([]*Operator, reader.ReadCount("operators", OperatorsMax))
	for index := range r.operators {
		r.operators[index] = r.readOperator(reader)
	}
	r.freezeOperators()
	r.indexSigningAddresses()
	r.readExtension(reader)
	return r
}

// listLeadingFields ends with the rules version, which selects the format of the rest.
func (r *Registry) listLeadingFields() []*uint64 {
	return []*uint64{&r.height, &r.outageHeight, &r.parameters[protocol.RulesVersion]}
}

func (r *Registry) listIntegerFields() []*uint64 {
	fields := make([]*uint64, 0, 64)
	for _, values := range [][]uint64{r.parameters[protocol.RulesVersion+1 : r.parameters.CountDefined()], r.prices[:protocol.PrimaryMarketsMax]} {
		fields = appendPointers(fields, values)
	}
	return fields
}

func (o *Operator) listIntegerFields() []*uint64 {
	return []*uint64{
		&o.Bond, &o.LeaveHeight, &o.ReleaseHeight, &o.CooldownEndHeight, &o.HeartbeatHeight, &o.HealthSinceHeight, &o.LagBlocks, &o.FeedHeight,
	}
}

func appendPrimaryAmounts(buffer []byte, amounts Amounts) []byte {
	for asset := range protocol.AssetID(protocol.PrimaryAssetsMax) {
		buffer = codec.AppendUint(buffer, amounts.Get(asset))
	}
	return buffer
}

func readPrimaryAmounts(reader *codec.Reader) Amounts {
	var amounts [protocol.PrimaryAssetsMax]uint64
	for asset := range amounts {
		amounts[asset] = reader.ReadUint()
	}
	return newAmounts(amounts[:])
}

func (r *Registry) appendOperator(buffer []byte, o *Operator) []byte {
	buffer = o.appendHealth(append(append(buffer, o.Owner[:]...), o.SigningKey[:]...))
	buffer = codec.AppendBytes(appendPrimaryAmounts(appendFields(buffer, o.listIntegerFields()), o.Fees), o.Endpoint)
	buffer = codec.AppendCount(o.appendAdmission(buffer), len(o.Approvals))
	for _, approval := range o.Approvals {
		buffer = append(buffer, approval.Voter[:]...)
	}
	buffer = appendVotes(codec.AppendUints(buffer, o.Feed), ListVotes(o.Votes))
	return r.appendOperatorExtension(buffer, o)
}

// appendAdmission appends 0 for an unapproved operator, which has no rate limit, and otherwise
// rateLimitHeight plus 1.
func (o *Operator) appendAdmission(buffer []byte) []byte {
	if !o.IsApproved {
		return codec.AppendUint(buffer, 0)
	}
	return codec.AppendUint(buffer, o.rateLimitHeight+1)
}

func (r *Registry) readOperator(reader *codec.Reader) *Operator {
	o := new(Operator)
	reader.ReadFixed(o.Owner[:])
	reader.ReadFixed(o.SigningKey[:])
	o.setSigningKey(o.SigningKey)
	o.readHealthFields(reader, r.Rules().RecordsFalseHeartbeats)
	readFields(reader, o.listIntegerFields())
	o.Fees = readPrimaryAmounts(reader)
	o.Endpoint = reader.ReadString("endpoint", protocol.EndpointBytesMax)
	if admission := reader.ReadUint(); admission > 0 {
		o.IsApproved, o.rateLimitHeight = true, admission-1
	}
	o.Approvals = make([]Ballot, reader.ReadCount("approvers", protocol.SignersMax))
	for index := range o.Approvals {
		reader.ReadFixed(o.Approvals[index].Voter[:])
	}
	o.Feed = reader.ReadUints("feed", protocol.PrimaryMarketsMax)
	o.Votes = newOpenVotes(readVotes(reader))
	r.readOperatorExtension(reader, o)
	return o
}

// flagFalseHeartbeat marks an operator's health that FalseHeartbeatHeight follows.
const flagFalseHeartbeat = 0x80

func (o *Operator) appendHealth(buffer []byte) []byte {
	if o.FalseHeartbeatHeight == 0 {
		return append(buffer, byte(o.ReportedHealth))
	}
	return codec.AppendUint(append(buffer, byte(o.ReportedHealth)|flagFalseHeartbeat), o.FalseHeartbeatHeight)
}

func (o *Operator) readHealthFields(reader *codec.Reader, recordsFalseHeartbeats bool) {
	encoded := reader.ReadUint8()
	if recordsFalseHeartbeats && encoded&flagFalseHeartbeat != 0 {
		encoded &^= flagFalseHeartbeat
		if o.FalseHeartbeatHeight = reader.ReadUint(); o.FalseHeartbeatHeight == 0 {
			reader.Failf("operator %s has a false heartbeat in block 0", o.Owner)
		}
	}
	o.ReportedHealth = decodeHealth(reader, encoded, o.Owner)
}

func readHealth(reader *codec.Reader, owner ledger.Address) Health {
	return decodeHealth(reader, reader.ReadUint8(), owner)
}

func decodeHealth(reader *codec.Reader, encoded byte, owner ledger.Address) Health {
	if Health(encoded) > Diverged {
		reader.Failf("operator %s has health %d", owner, encoded)
	}
	return Health(encoded)
}

func (s *Set) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, s.Version), s.ElectedHeight)
	buffer = codec.AppendCount(codec.AppendUint(buffer, s.thresholdBasisPoints), len(s.Elected().Members))
	for _, member := range s.Elected().Members {
		buffer = codec.AppendUint(append(append(buffer, member.Owner[:]...), member.SigningKey[:]...), member.Bond)
	}
	return buffer
}

// readSet reads the result of Set.appendTo, which omits the other arguments.
func readSet(reader *codec.Reader, weightMax uint64, suspended []ledger.Address, hasSuspendedKeys bool) *Set {
	version, electedHeight, thresholdBasisPoints := reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	members := make([]Member, reader.ReadCount("members", protocol.SignersMax))
	if len(members) == 0 {
		reader.Failf("signer set %d is empty", version)
		return new(Set)
	}
	for index := range members {
		reader.ReadFixed(members[index].Owner[:])
		reader.ReadFixed(members[index].SigningKey[:])
		members[index].Bond = reader.ReadUint()
	}
	elected := newCappedSet(members, thresholdBasisPoints, weightMax)
	return elected.suspendMembers(suspended, hasSuspendedKeys).markElected(version, electedHeight)
}

func appendVotes(buffer []byte, votes []protocol.Vote) []byte {
	buffer = codec.AppendCount(buffer, len(votes))
	for _, vote := range votes {
		buffer = codec.AppendUint(codec.AppendUint(append(buffer, byte(vote.Parameter)), vote.Value), vote.ActivationHeight)
	}
	return buffer
}

func readVotes(reader *codec.Reader) []protocol.Vote {
	votes := make([]protocol.Vote, reader.ReadCount("votes", int(protocol.ParameterCount)))
	for index := range votes {
		votes[index].Parameter = protocol.Parameter(reader.ReadUint8())
		votes[index].Value, votes[index].ActivationHeight = reader.ReadUint(), reader.ReadUint()
	}
	return votes
}

func appendPointers(fields []*uint64, values []uint64) []*uint64 {
	for index := range values {
		fields = append(fields, &values[index])
	}
	return fields
}

func appendFields(buffer []byte, fields []*uint64) []byte {
	for _, field := range fields {
		buffer = codec.AppendUint(buffer, *field)
	}
	return buffer
}

func readFields(reader *codec.Reader, fields []*uint64) {
	for _, field := range fields {
		*field = reader.ReadUint()
	}
}
