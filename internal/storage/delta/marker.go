package delta

// A marker stands for a value that is lost, as a delta did not fit. Its first byte is that of no other value.
const markerPrefix = "\x00a patch did not fit \x9c\x41\xe7\x05\xb8\x6d\x2f\xd3\x7a\x18\xc6"

// IsMarker reports whether a value is one.
func IsMarker(value []byte) bool {
	return len(value) == len(markerPrefix)+HashBytes && string(value[:len(markerPrefix)]) == markerPrefix
}

// Marker stands for the result of a value's last delta, however that was composed with earlier ones.
// It has that result's hash, so that a verdict on one loss does not excuse the value's next.
func Marker(last Delta) []byte { return append([]byte(markerPrefix), last[:HashBytes]...) }

// ResolveOrMark is Resolve, but returns a marker if the deltas do not fit.
func ResolveOrMark(value []byte, deltas ...Delta) []byte {
	value, err := Resolve(value, deltas...)
	if err != nil {
		return Marker(deltas[len(deltas)-1])
	}
	return value
}

// Compose appends two deltas as one. Those that do not fit leave one that will not either.
func Compose(buf []byte, first, second Delta) []byte {
	both, err := first.Then(buf, second)
	if err != nil {
		return append(buf, second...)
	}
	return both
}
