package status

import (
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/core/receiver"
)

// Copying describes the copies of shards that a region has yet to receive.
type Copying struct {
	Running        int   `json:"running"`
	Queued         int   `json:"queued"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	// These two are zero if nothing is known. They take the queued shards to be as large
	// as the running ones.
	BytesLeft   int64 `json:"bytes_left"`
	SecondsLeft int64 `json:"seconds_left"`
}

func summarizeCopies(copies []receiver.Progress) *Copying {
	if len(copies) == 0 {
		return nil
	}
	var sum Copying
	var sized, totalBytes, receivedBytes int64
	for _, c := range copies {
		if c.From == "" {
			sum.Queued++
		} else {
			sum.Running++
		}
		if c.TotalBytes > 0 {
			sized, totalBytes, receivedBytes = sized+1, totalBytes+c.TotalBytes, receivedBytes+c.Bytes
			sum.BytesPerSecond += c.BytesPerSecond
		}
	}
	if sum.BytesPerSecond > 0 {
		sum.BytesLeft = totalBytes*int64(len(copies))/sized - receivedBytes
		sum.SecondsLeft = 1 + sum.BytesLeft/sum.BytesPerSecond
	}
	return &sum
}

func (c *Copying) String() string {
	text := fmt.Sprintf("copying shards: %d under way, %d queued", c.Running, c.Queued)
	if c.SecondsLeft == 0 {
		return text
	}
	return fmt.Sprintf("%s; about %.0f MB and %s left, at %.1f MB/s",
		text, float64(c.BytesLeft)/1e6, time.Duration(c.SecondsLeft)*time.Second, float64(c.BytesPerSecond)/1e6)
}
