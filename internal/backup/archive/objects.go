package archive

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// KeyBytes is the size of the key of an encrypted archive.
const KeyBytes = 32

// maxBlockBytes is far above what any writer seals at once.
const maxBlockBytes = 1 << 30

// objects seals all that goes into a bucket: it is compressed, and then encrypted with AES-256-GCM
// under a key that is derived for the object. So a block is only ever read at its own name and offset.
//
// An archive without a key is sealed in the same way, under an empty one. That hides
// nothing, and finds damage as surely.
type objects struct {
	bucket    bucket.Bucket
	key, salt []byte
	format    wire.Format
}

func (o *objects) version() wire.Version { return max(firstFormat, o.format.Risen()) }

var (
	// packings hold a block while it is compressed but not encrypted.
	packings   = sync.Pool{New: func() any { return new([]byte) }}
	compressor = sync.OnceValue(func() *zstd.Encoder {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true)))
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlockBytes)))
	})
)

// must is for calls that fail only on arguments that are constants here.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (o *objects) cipher(name string) cipher.AEAD {
	key := must(hkdf.Key(sha256.New, o.key, o.salt, name, KeyBytes))
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key))))
}

// seal appends a block that will lie at an offset in an object.
func (o *objects) seal(buf []byte, name string, offset int64, plain []byte) []byte {
	packed := packings.Get().(*[]byte)
	defer packings.Put(packed)
	*packed = compressor().EncodeAll(plain, (*packed)[:0])
	return o.cipher(name).Seal(buf, nil, *packed, binary.AppendVarint(nil, offset))
}

func (o *objects) unseal(name string, offset int64, sealed []byte) (plain []byte, err error) {
	packed := packings.Get().(*[]byte)
	defer packings.Put(packed)
	if *packed, err = o.cipher(name).Open((*packed)[:0], nil, sealed, binary.AppendVarint(nil, offset)); err == nil {
		plain, err = decompressor().DecodeAll(*packed, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s is cut short, or has been changed", ErrDamaged, name)
	}
	return plain, nil
}

// save stores a value as an object of one block, and returns its size.
func (o *objects) save(ctx context.Context, name string, v wire.Value) (bytes int64, _ error) {
	sealed := o.seal(nil, name, 0, o.version().Append(nil, v))
	return int64(len(sealed)), o.bucket.Put(ctx, name, sealed)
}

// read returns the content of an object of one block.
func (o *objects) read(ctx context.Context, name string) ([]byte, error) {
	data, err := o.bucket.Get(ctx, name)
	if err != nil {
		return nil, asDamage(err)
	}
	return o.unseal(name, 0, data)
}

func (o *objects) load(ctx context.Context, name string, v wire.Value) error {
	if data, err := o.read(ctx, name); err != nil {
		return err
	} else if err = wire.Decode(data, v); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// names lists a folder, without the files that are being written.
func (o *objects) names(ctx context.Context, folder string) (names []string, _ error) {
	found, err := o.bucket.List(ctx, folder, "")
	for _, object := range found {
		if bucket.Target(object.Name) == object.Name {
			names = append(names, object.Name)
		}
	}
	return names, err
}

func asDamage(err error) error {
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// A future is the result of work on another goroutine.
type future[T any] func() (T, error)

func begin[T any](work func() (T, error)) future[T] {
	result := sync.OnceValues(work)
	go func() { _, _ = result() }()
	return result
}

// inParallel calls f for each number below n, and returns the first error.
func inParallel(ctx context.Context, n int, f func(ctx context.Context, i int) error) error {
	return atMost(ctx, parallelReads, n, f)
}

// atMost is inParallel with so many calls at once.
func atMost(ctx context.Context, atOnce, n int, f func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := 0; i < n; i++ {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return f(ctx, i)
		})
	}
	return group.Wait()
}
