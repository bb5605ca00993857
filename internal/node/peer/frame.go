package peer

import (
	"encoding/binary"
	"fmt"
	"io"
)

// AppendFrame appends payload after its length as 4 big-endian bytes.
func AppendFrame(buffer, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
}

// ReadFrame reads the payload of one frame. It refuses a length above bytesMax before it allocates.
func ReadFrame(reader io.Reader, bytesMax int) ([]byte, error) {
	var header [4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if uint64(size) > uint64(bytesMax) {
		return nil, fmt.Errorf("frame has %d bytes, the maximum is %d", size, bytesMax)
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(reader, payload)
	return payload, err
}
