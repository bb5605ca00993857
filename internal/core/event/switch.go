package event

// Switch is an accepted protocol.ScheduleCancelAll.
type Switch struct {
	Cause Cause
	// OrderCount is the number of the account's open orders when the operation was applied.
	OrderCount int
}
