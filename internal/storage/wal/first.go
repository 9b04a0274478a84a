package wal

// FirstSegment returns the number of the oldest segment among a folder's names, or zero if it has
// none. A log that has released nothing begins with the first.
func FirstSegment(names []string) uint32 {
	if numbers := numbered(names, segmentSuffix); len(numbers) > 0 {
		return numbers[0]
	}
	return 0
}
