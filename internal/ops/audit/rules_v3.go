package audit

var rulesV3 = func() rules {
	changed := currentRules
	changed.retainsSuspendedKeys = false
	return changed
}()
