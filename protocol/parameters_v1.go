package protocol

// parameterCountV1 is the number of parameters that rules version 1 defines.
const parameterCountV1 = FeedFreshBlocks + 1

// CountDefined returns the number of parameters that p's rules version defines. Only those are
// encoded, hashed and voted on.
func (p *Parameters) CountDefined() Parameter {
	if p[RulesVersion] == 1 {
		return parameterCountV1
	}
	return ParameterCount
}

// ResetUndefined gives each parameter that p's rules version does not define its default value.
func (p *Parameters) ResetUndefined() {
	defaults := NewDefaultParameters()
	copy(p[p.CountDefined():], defaults[p.CountDefined():])
}
