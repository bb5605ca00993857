package delivery

// requestTiedBranch asks for the chain of a source whose head has the own head's height and a lower branch number.
// Small blocks have no shards, so the signers would otherwise stay divided for a whole split. For each head, it asks
// each source at most once, and one in each timeout.
func (e *Engine) requestTiedBranch() {
	head := e.store.findChainEntry(e.store.headHeight)
	if head == nil || head.Branch == 0 || e.computeSourceHeight() != head.Height {
		return
	}
	sources := e.listSources(func(source *peer) bool {
		return source.signedHeight == head.Height && source.signedBranch < head.Branch && source.tiedHeadHash != head.hash
	})
	for _, source := range sources {
		if !e.checkDeadline(head.nextTieRequestAtMs) {
			return
		}
		// receiveStatus verifies only the first header of each height.
		if _, err := e.config.Verifier.VerifyHeader(source.status.signedHead); err != nil {
			e.banPeer(source)
			continue
		}
		source.tiedHeadHash, head.nextTieRequestAtMs = head.hash, e.nowMs+e.view.TimeoutMs
		source.download = download{isRequested: true, requestedAtMs: e.nowMs}
		e.sendRequest(source, &chainRequest{firstHeight: e.store.finalHeight + 1, lastHeight: head.Height})
	}
}
