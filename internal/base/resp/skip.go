package resp

// A Skipper passes over one request as it arrives, and keeps none of it. Its zero
// value is at the request's first byte, which must be '*'.
type Skipper struct {
	begun bool
	words int // that have yet to begin
	bytes int // left of the current word, with its line break
}

// Skip returns how many bytes at the start of buf it has passed over. The next call
// must pass the others again, followed by more.
func (s *Skipper) Skip(buf []byte) (size int, done bool, err error) {
	const lineBreak = "\r\n"
	for {
		n := min(max(0, s.bytes-len(lineBreak)), len(buf)-size)
		for size, s.bytes = size+n, s.bytes-n; s.bytes > 0 && size < len(buf); size, s.bytes = size+1, s.bytes-1 {
			if buf[size] != lineBreak[len(lineBreak)-s.bytes] {
				return size, false, errBulkEnd
			}
		}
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
			s.words, s.bytes = s.words-1, length+len(lineBreak)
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
