package protocol

import (
	"fmt"
	"strings"
)

// enumNames holds the text form of each value of an enumeration, indexed by value.
type enumNames[T ~uint8] []string

func (n enumNames[T]) format(value T) string {
	if int(value) >= len(n) {
		return fmt.Sprintf("unknown(%d)", uint8(value))
	}
	return n[value]
}

func (n enumNames[T]) parse(field, text string) (T, error) {
	for index, name := range n {
		if strings.EqualFold(name, text) {
			return T(index), nil
		}
	}
	const shownCountMax = 32
	expected := strings.Join(n[:min(len(n), shownCountMax)], ", ")
	if len(n) > shownCountMax {
		expected += fmt.Sprintf(" and %d more", len(n)-shownCountMax)
	}
	return 0, fmt.Errorf("%s %.40q is unknown, expected one of %s", field, text, expected)
}
