package protocol

const (
	// StateDigestKind is the kind of the digest that is the state hash.
	StateDigestKind = "kaldera/state"
	// kindCheckpoint is not the kind of an Operation: only custody sends a checkpoint, and nothing executes it.
	kindCheckpoint = 64
)

// IsZero reports whether c is the zero value, which stands for no checkpoint.
func (c Checkpoint) IsZero() bool { return c == Checkpoint{} }

// EncodeCheckpointData returns the payload of the data operation with which a batch publishes checkpoint.
func EncodeCheckpointData(checkpoint Checkpoint) []byte {
	return AppendCheckpoint([]byte{OperationFormatVersion, kindCheckpoint}, checkpoint)
}
