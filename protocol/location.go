package protocol

import (
	"regexp"

	"github.com/kaldera-market/kaldera/codec"
)

// LocationNameBytesMax caps each name of a Location.
const LocationNameBytesMax = 32

// Location says where an operator's node runs. Nothing verifies it, and no rule reads it. An empty name declares nothing.
type Location struct{ Region, Provider string }

// SetLocation (sent by a signing key) declares the location of its node.
type SetLocation struct{ Location }

// Only one spelling of a name is valid, so that operators in the same region or with the same provider are counted together.
var locationNamePattern = regexp.MustCompile(`^[a-z0-9-]*$`)

// IsLocationName reports whether name has at most LocationNameBytesMax lowercase letters, digits and hyphens.
func IsLocationName(name string) bool {
	return len(name) <= LocationNameBytesMax && locationNamePattern.MatchString(name)
}

// AppendTo appends the input of ReadLocation.
func (l Location) AppendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, l.Region), l.Provider)
}

// ReadLocation reads a Location whose names satisfy IsLocationName.
func ReadLocation(reader *codec.Reader) Location {
	location := Location{Region: reader.ReadString("region", LocationNameBytesMax), Provider: reader.ReadString("provider", LocationNameBytesMax)}
	if !IsLocationName(location.Region) || !IsLocationName(location.Provider) {
		reader.Failf("location has region %q and provider %q, expected lowercase letters, digits and hyphens", location.Region, location.Provider)
	}
	return location
}

func (o SetLocation) appendTo(buffer []byte) []byte {
	return o.AppendTo(append(buffer, kindSetLocation))
}
