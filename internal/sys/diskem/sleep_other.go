//go:build !linux

package diskem

import "time"

func block(delay time.Duration) { time.Sleep(delay) }
