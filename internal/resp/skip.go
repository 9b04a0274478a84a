package resp

// A Skipper passes over one request as it arrives, and keeps none of it. Its zero
// value is at the request's first byte, which must be '*'.
type Skipper struct {
	begun bool
	words int // that have yet to begin
	bytes int // left of the current word
}

// Skip returns how many bytes at the start of buf it has passed over. The next call
// must pass the others again, followed by more.
func (s *Skipper) Skip(buf []byte) (size int, done bool, err error) {
	for {
		n := min(s.bytes, len(buf)-size)
		size, s.bytes = size+n, s.bytes-n
		if done = s.begun && s.words == 0 && s.bytes == 0; done || size == len(buf) {
			return size, done, nil
		}
		length, next := parseLength(buf, size+1)
		switch {
		case next == incomplete:
			return size, false, nil
		case next == malformed || length < 0 || s.begun && buf[size] != '$':
			return size, false, errBulkLength
		case s.begun:
			s.words, s.bytes = s.words-1, length+len("\r\n")
		default:
			s.begun, s.words = true, length
		}
		size = next
	}
}

// FirstWord returns the command's name from the start of a request that begins with
// '*', or nil if it has yet to arrive.
func FirstWord(buf []byte) []byte {
	_, at := parseLength(buf, 1)
	if at <= incomplete {
		return nil
	}
	word, _, _ := parseHead(buf[at:])
	return word.Bytes
}
