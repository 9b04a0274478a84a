package resp

// CutReply takes the first of several replies that are known to be sound.
func CutReply(replies []byte) (first, rest []byte) {
	_, size, _ := ParseReply(replies)
	return replies[:size], replies[size:]
}
