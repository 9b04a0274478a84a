//go:build !linux

package aio

import (
	"errors"
	"os"
)

// A Queue cannot be had on this system.
type Queue[T any] struct{}

// New fails.
func New[T any](int) (*Queue[T], error) { return nil, errors.ErrUnsupported }

// Open fails.
func Open(string) (*os.File, error) { return nil, errors.ErrUnsupported }

// These are never called.

func (*Queue[T]) Signal() int                    { return -1 }
func (*Queue[T]) Room() int                      { return 0 }
func (*Queue[T]) Add(uintptr, int64, int, T)     {}
func (*Queue[T]) Submit()                        {}
func (*Queue[T]) Collect(func(T, []byte, error)) {}
func (*Queue[T]) Close() error                   { return nil }
