//go:build !linux

package aio

import "errors"

// A Queue cannot be had on this system.
type Queue[T any] struct{}

// New fails.
func New[T any]() (*Queue[T], error) { return nil, errors.ErrUnsupported }

// Prepare reports that no file can be read without waiting.
func Prepare(uintptr) bool { return false }

// These are never called.

func ReadCached(uintptr, []byte, int64) bool     { return false }
func (*Queue[T]) Signal() int                    { return -1 }
func (*Queue[T]) Oldest() *T                     { return nil }
func (*Queue[T]) Add(uintptr, int64, int, T)     {}
func (*Queue[T]) Submit()                        {}
func (*Queue[T]) Collect(func(T, []byte, error)) {}
func (*Queue[T]) Close() error                   { return nil }
