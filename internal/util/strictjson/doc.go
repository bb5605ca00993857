// Package strictjson decodes the JSON documents that users write, so that no member is ignored and no field
// silently becomes zero.
package strictjson
