package resp

// CutReply takes the first of several replies that are known to be sound.
func CutReply(replies []byte) (first, rest []byte) {
	_, size, _ := ParseReply(replies)
	return replies[:size], replies[size:]
}

// Strings counts those that have been appended to a reply, and their bytes with the framing.
type Strings struct{ Count, Bytes int }

// Miscounted reports whether a reply has more or fewer elements than it announces. One that is
// just a list of the given strings need not be parsed for that.
func Miscounted(reply []byte, appended Strings) bool {
	if len(reply) == 0 || Kind(reply[0]) != Array && Kind(reply[0]) != Map && Kind(reply[0]) != Set {
		return false
	}
	announced, start := parseLength(reply, 1)
	if Kind(reply[0]) == Map {
		announced *= 2
	}
	if start > 0 && announced == appended.Count && start+appended.Bytes == len(reply) {
		return false
	}
	_, size, _ := ParseReply(reply)
	return size != len(reply)
}
