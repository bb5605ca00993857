package registry

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// An extension is the part of an encoding that depends on the rules. It follows the common part.

// computeHash returns a hash of common and of everything that appendExtension encodes.
func (r *Registry) computeHash(common []byte) ledger.Hash {
	if !r.Rules().HasExtendedEncoding {
		return r.computeHashV1(common)
	}
	appendDigest := func(set *Set, buffer []byte) []byte { return append(buffer, set.digest[:]...) }
	buffer := r.appendExtensionWith(common, appendDigest)
	if r.Rules().HasListings {
		buffer = r.appendListedValues(append(buffer, r.table.digest[:]...))
	}
	return ledger.ComputeDigest("kaldera/registry/2", r.chainID, buffer)
}

func (r *Registry) appendExtension(buffer []byte) []byte {
	if !r.Rules().HasExtendedEncoding {
		return r.appendExtensionV1(buffer)
	}
	if buffer = r.appendExtensionWith(buffer, (*Set).appendTo); r.Rules().HasListings {
		buffer = r.appendListedValues(r.table.appendTo(buffer))
	}
	return buffer
}

func (r *Registry) appendExtensionWith(buffer []byte, appendSet func(*Set, []byte) []byte) []byte {
	buffer = appendFields(codec.AppendUint(buffer, r.dueHeight), r.listSettlementCounters())
	if r.hasUnpostedOwners() {
		buffer = appendAddresses(buffer, r.unpostedOwners)
	}
	buffer = codec.AppendUints(codec.AppendBool(buffer, r.isPriceStale), r.admissionHeights)
	buffer = r.table.appendPrimaryRules(buffer)
	buffer = codec.AppendCount(appendMarketVotes(buffer, r.scheduledMarkets), len(r.pending))
	for _, set := range r.Sets() {
		if r.Rules().RetainsSuspendedKeys {
			buffer = codec.AppendBool(buffer, set.hasSuspendedKeys)
		}
		buffer = appendSet(set, appendAddresses(codec.AppendUint(buffer, set.WeightMax), set.Suspended))
		if r.Rules().NamesOwners {
			buffer = codec.AppendBool(buffer, set.Authority.HasOwners())
		}
	}
	if r.Rules().NamesOwners {
		buffer = r.appendSubstitutes(buffer)
	}
	if r.Rules().HasClosing {
		buffer = r.appendClosing(buffer)
	}
	return buffer
}

func (r *Registry) readExtension(reader *codec.Reader) {
	if !r.Rules().HasExtendedEncoding {
		r.readExtensionV1(reader)
		return
	}
	r.dueHeight = reader.ReadUint()
	if readFields(reader, r.listSettlementCounters()); r.hasUnpostedOwners() {
		r.unpostedOwners = readAddresses(reader, "signers without a post")
	}
	r.isPriceStale = reader.ReadBool()
	r.admissionHeights = reader.ReadUints("admission heights", protocol.SignersMax)
	r.table = r.table.readPrimaryRules(reader)
	r.scheduledMarkets = readMarketVotes(reader)
	sets := make([]*Set, 1+reader.ReadCount("outstanding rotations", outstandingRotationsMax))
	for index := range sets {
		hasSuspendedKeys := r.Rules().RetainsSuspendedKeys && reader.ReadBool()
		weightMax := reader.ReadUint()
		suspended := readAddresses(reader, "suspended signers")
		sets[index] = readSet(reader, weightMax, suspended, hasSuspendedKeys)
		if r.Rules().NamesOwners && reader.ReadBool() {
			sets[index].nameOwners()
		}
		if hasSuspendedKeys && len(suspended) == 0 {
			reader.Failf("signer set %d has suspended keys, but no suspended signer", sets[index].Version)
		}
		if weightMax == 0 {
			reader.Failf("signer set %d has a weight cap of 0", sets[index].Version)
		}
	}
	r.active, r.pending = sets[0], sets[1:]
	if r.Rules().NamesOwners {
		r.readSubstitutes(reader)
	}
	if r.Rules().HasClosing {
		r.readClosing(reader)
	}
	if r.Rules().HasListings {
		r.table = r.table.readFrom(reader)
		r.readListedValues(reader)
	}
}

func (r *Registry) appendOperatorExtension(buffer []byte, o *Operator) []byte {
	if !r.Rules().HasExtendedEncoding {
		return buffer
	}
	buffer = o.appendBallotsAndPosts(buffer)
	if r.Rules().TracksReplacedKeys {
		buffer = o.appendReplacedKeys(buffer)
	}
	if r.Rules().HasCrossRates {
		buffer = protocol.AppendCrossRates(buffer, o.CrossRates)
	}
	if r.Rules().HasLocations {
		buffer = o.Location.AppendTo(buffer)
	}
	if r.Rules().PaysOnlyHealthySigners {
		buffer = codec.AppendUints(codec.AppendUints(buffer, o.EarnedFees), o.MissedFees)
	}
	if r.Rules().HasListings {
		buffer = o.appendListingFields(buffer)
	}
	return buffer
}

func (r *Registry) readOperatorExtension(reader *codec.Reader, o *Operator) {
	if !r.Rules().HasExtendedEncoding {
		o.setApprovedBondsV1()
		return
	}
	o.readBallotsAndPosts(reader)
	if r.Rules().TracksReplacedKeys {
		o.readReplacedKeys(reader)
	}
	if r.Rules().HasCrossRates {
		o.CrossRates = protocol.ReadCrossRates(reader)
	}
	if r.Rules().HasLocations {
		o.Location = protocol.ReadLocation(reader)
	}
	if r.Rules().PaysOnlyHealthySigners {
		o.EarnedFees = newAmounts(reader.ReadUints("earned fees", protocol.AssetsMax))
		o.MissedFees = newAmounts(reader.ReadUints("missed fees", protocol.AssetsMax))
	}
	if r.Rules().HasListings {
		o.readListingFields(reader)
	}
}

func (o *Operator) appendReplacedKeys(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(o.replacedKeys))
	for _, replaced := range o.replacedKeys {
		buffer = appendFields(append(append(buffer, replaced.key[:]...), byte(replaced.ReportedHealth)), replaced.listIntegerFields())
	}
	return buffer
}

func (o *Operator) readReplacedKeys(reader *codec.Reader) {
	for range reader.ReadCount("replaced keys", replacedKeysMax) {
		var replaced replacedKey
		reader.ReadFixed(replaced.key[:])
		replaced.ReportedHealth = readHealth(reader, o.Owner)
		readFields(reader, replaced.listIntegerFields())
		o.replacedKeys = append(o.replacedKeys, replaced)
	}
}

func (k *replacedKey) listIntegerFields() []*uint64 {
	return []*uint64{&k.HeartbeatHeight, &k.HealthSinceHeight, &k.LagBlocks}
}

func (o *Operator) appendBallotsAndPosts(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(o.Expulsions))
	for _, ballot := range o.Expulsions {
		buffer = append(buffer, ballot.Voter[:]...)
	}
	buffer = appendMarketVotes(buffer, ListVotes(o.MarketVotes))
	buffer = appendFields(buffer, o.listExtensionFields())
	buffer = codec.AppendCount(buffer, len(o.posts))
	for _, post := range o.posts {
		buffer = codec.AppendUint(codec.AppendUint(buffer, post.sequence), post.height)
		buffer = append(append(buffer, post.encodeFlags()), post.signature[:]...)
	}
	return buffer
}

func (o *Operator) readBallotsAndPosts(reader *codec.Reader) {
	for _, voter := range readAddresses(reader, "expulsion ballots") {
		o.Expulsions = append(o.Expulsions, Ballot{Voter: voter})
	}
	o.MarketVotes = newOpenVotes(readMarketVotes(reader))
	readFields(reader, o.listExtensionFields())
	o.posts = make([]post, reader.ReadCount("posts", keysPerSeatMax*postsMax))
	for index := range o.posts {
		o.posts[index] = post{sequence: reader.ReadUint(), height: reader.ReadUint()}
		o.posts[index].decodeFlags(reader.ReadUint8())
		reader.ReadFixed(o.posts[index].signature[:])
	}
}

func (o *Operator) listExtensionFields() []*uint64 {
	fields := []*uint64{&o.ApprovedBond, &o.ApprovalHeight, &o.ExpulsionHeight, &o.SuspensionCount, &o.SupportedRulesVersion}
	for index := range o.Approvals {
		fields = append(fields, &o.Approvals[index].Bond, &o.Approvals[index].Height)
	}
	for index := range o.Expulsions {
		fields = append(fields, &o.Expulsions[index].Height)
	}
	for index := range o.Votes {
		fields = append(fields, &o.Votes[index].Height)
	}
	for index := range o.MarketVotes {
		fields = append(fields, &o.MarketVotes[index].Height)
	}
	return fields
}

// newOpenVotes leaves the heights 0; they are among the extension fields.
func newOpenVotes[V comparable](votes []V) []OpenVote[V] {
	open := make([]OpenVote[V], len(votes))
	for index, vote := range votes {
		open[index].Vote = vote
	}
	return open
}

func appendMarketVotes(buffer []byte, votes []protocol.MarketVote) []byte {
	buffer = codec.AppendCount(buffer, len(votes))
	for _, vote := range votes {
		buffer = codec.AppendUint(vote.Rules.AppendTo(append(buffer, byte(vote.Market))), vote.ActivationHeight)
	}
	return buffer
}

func readMarketVotes(reader *codec.Reader) []protocol.MarketVote {
	votes := make([]protocol.MarketVote, reader.ReadCount("market votes", subjectsPerMarket*protocol.MarketsMax))
	for index := range votes {
		votes[index] = protocol.MarketVote{
			Market: protocol.MarketID(reader.ReadUint8()), Rules: protocol.ReadMarketRules(reader), ActivationHeight: reader.ReadUint(),
		}
		if !votes[index].IsHaltVote() {
			checkSizes(reader, votes[index].Rules)
		}
	}
	return votes
}

func checkSizes(reader *codec.Reader, market protocol.MarketRules) {
	if !hasValidSizes(market) {
		reader.Failf("market rules %+v have a size outside 1 to %d", market, protocol.AmountMax)
	}
}

func appendAddresses(buffer []byte, addresses []ledger.Address) []byte {
	buffer = codec.AppendCount(buffer, len(addresses))
	for _, address := range addresses {
		buffer = append(buffer, address[:]...)
	}
	return buffer
}

func readAddresses(reader *codec.Reader, name string) []ledger.Address {
	addresses := make([]ledger.Address, reader.ReadCount(name, protocol.SignersMax))
	for index := range addresses {
		reader.ReadFixed(addresses[index][:])
	}
	return addresses
}
