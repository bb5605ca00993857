package history

import (
	"bytes"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// A record lists its stored fields once, so its encoding and decoding cannot disagree.
type record interface{ codeFields(*coder) }

type recordPointer[T any] interface {
	*T
	record
}

// coder decodes fields from reader or, if reader is nil, appends them to buffer without writing to them.
type coder struct {
	reader *codec.Reader
	buffer []byte
}

// decodeRecord fills destination, which then shares no memory with encoded.
func decodeRecord(encoded []byte, destination record) error {
	decoder := coder{reader: codec.NewReader(encoded)}
	destination.codeFields(&decoder)
	return decoder.reader.Finish()
}

func (c *coder) codeUints(fields ...*uint64) {
	for _, field := range fields {
		if c.reader != nil {
			*field = c.reader.ReadUint()
		} else {
			c.buffer = codec.AppendUint(c.buffer, *field)
		}
	}
}

// codeDifference codes field as its signed distance from base, which wraps around.
func (c *coder) codeDifference(field *uint64, base uint64) {
	difference := int64(*field - base)
	zigzag := uint64(difference<<1 ^ difference>>63)
	if c.codeUints(&zigzag); c.reader != nil {
		*field = base + (zigzag>>1 ^ -(zigzag & 1))
	}
}

func (c *coder) codeCounts(fields ...*int) {
	for _, field := range fields {
		if c.reader != nil {
			*field = int(c.reader.ReadUint())
		} else {
			c.buffer = codec.AppendCount(c.buffer, *field)
		}
	}
}

func (c *coder) codeUint8s(fields ...*uint8) {
	for _, field := range fields {
		if c.reader != nil {
			*field = c.reader.ReadUint8()
		} else {
			c.buffer = append(c.buffer, *field)
		}
	}
}

func (c *coder) codeBool(field *bool) {
	if c.reader != nil {
		*field = c.reader.ReadBool()
	} else {
		c.buffer = codec.AppendBool(c.buffer, *field)
	}
}

// codeFlags codes fields as the lowest bits of one byte. While only the first is set, that is its encoding by codeBool,
// so a stored record can gain flags.
func (c *coder) codeFlags(fields ...*bool) {
	var flags uint8
	if c.reader == nil {
		for index, field := range fields {
			if *field {
				flags |= 1 << index
			}
		}
		c.buffer = append(c.buffer, flags)
		return
	}
	if flags = c.reader.ReadUint8(); flags>>len(fields) != 0 {
		c.reader.Failf("flags are %#x, expected at most %d bits", flags, len(fields))
	}
	for index, field := range fields {
		*field = flags&(1<<index) != 0
	}
}

func (c *coder) codeFixed(fields ...[]byte) {
	for _, field := range fields {
		if c.reader != nil {
			c.reader.ReadFixed(field)
		} else {
			c.buffer = append(c.buffer, field...)
		}
	}
}

func codeBytes[T []byte | string](c *coder, field *T) {
	if c.reader != nil {
		*field = T(bytes.Clone(c.reader.ReadBytes("byte string", ledger.DataBytesMax)))
	} else {
		c.buffer = codec.AppendBytes(c.buffer, *field)
	}
}

// codeLength codes the length of list. The caller then codes each element.
func codeLength[T any](c *coder, list *[]T, lengthMax int) {
	if c.reader != nil {
		*list = make([]T, c.reader.ReadCount("list", lengthMax))
	} else {
		c.buffer = codec.AppendCount(c.buffer, len(*list))
	}
}

func codeOptional[T any, P recordPointer[T]](c *coder, field **T) {
	isPresent := *field != nil
	c.codeBool(&isPresent)
	if !isPresent {
		return
	}
	if c.reader != nil {
		*field = new(T)
	}
	P(*field).codeFields(c)
}
