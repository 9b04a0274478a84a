//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

func bypassCache(vfs.File) {}

func reserve(f vfs.File, sizeBytes int) { _ = f.Preallocate(0, int64(sizeBytes)) }
