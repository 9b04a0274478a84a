package resp

// CutReply takes the first of several replies that are known to be sound.
func CutReply(replies []byte) (first, rest []byte) {
	_, size, _ := ParseReply(replies)
	return replies[:size], replies[size:]
}

// Miscounted reports whether a reply has more or fewer elements than it announces.
func Miscounted(reply []byte) bool {
	if len(reply) == 0 || Kind(reply[0]) != Array && Kind(reply[0]) != Map && Kind(reply[0]) != Set {
		return false
	}
	_, size, _ := ParseReply(reply)
	return size != len(reply)
}
