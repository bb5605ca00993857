package registry

import "github.com/kaldera-market/kaldera/protocol"

// withheldRulesVersion is announced by a node that implements a scheduled version but withholds its support. Every other
// running node announces at least the active version, so the supporters can still count each other, and resume.
const withheldRulesVersion = 0

// SelectAnnouncedVersion returns the rules version that a node announces after r's block. It is no rule: replay never calls it.
//
// Versions 2 and 3 count the announcements of silent nodes. So for one live window before an activation, a node withholds
// its support while the live supporters lack the margin that version 4 requires.
func (r *Registry) SelectAnnouncedVersion() uint64 {
	activeVersion := r.parameters[protocol.RulesVersion]
	if activeVersion != 2 && activeVersion != 3 {
		return protocol.SupportedRulesVersion
	}
	for _, change := range r.scheduled {
		isUpgrade := change.Parameter == protocol.RulesVersion && change.Value > activeVersion && change.Value <= protocol.SupportedRulesVersion
		if !isUpgrade || change.ActivationHeight > r.height+r.computeLiveWindow() {
			continue
		}
		// The announcement must be included before the activation, so silence is evaluated half an interval, and at least two blocks, ahead.
		projected := *r
		projected.height = min(change.ActivationHeight, r.height+max(2, r.parameters[protocol.HeartbeatIntervalBlocks]/2))
		if !projected.hasLiveSupport(func(announced uint64) bool { return announced >= change.Value || announced == withheldRulesVersion }) {
			return withheldRulesVersion
		}
	}
	return protocol.SupportedRulesVersion
}
