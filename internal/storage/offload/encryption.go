package offload

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// Each object has a key of its own, which only its stub has. The file is encrypted in records, so that any range can be read.
// A record's nonce is its number. That repeats only with the same bytes, as the file no longer changes.
const (
	keyBytes        = 32
	recordBytes     = 4 << 10
	tagBytes        = 16
	encryptedRecord = recordBytes + tagBytes
)

// An objectKey is nil for an object of format 6, which is its file as it is.
type objectKey []byte

// encrypts reports whether new objects get a key.
func (t *Tier) encrypts() bool { return t.Unencrypted == nil || !t.Unencrypted() }

// ClearObjects counts the files whose objects have no key.
func ClearObjects(files []*history.File) (count int) {
	for _, f := range files {
		if o, remote := f.Remote().(*object); remote && o.key == nil {
			count++
		}
	}
	return count
}

func (t *Tier) newKey() (k objectKey) {
	if t.encrypts() {
		k = make(objectKey, keyBytes)
		_, _ = rand.Read(k) // never fails
	}
	return k
}

func (k objectKey) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(k) // neither fails for a key of this size
	aead, _ := cipher.NewGCM(block)
	return aead
}

func nonceOf(record int64) []byte { return order.AppendUint64(make([]byte, 4, 12), uint64(record)) }

// objectBytes returns the size of a file's object.
func (k objectKey) objectBytes(fileBytes int64) int64 {
	if k == nil {
		return fileBytes
	}
	return fileBytes + (fileBytes+recordBytes-1)/recordBytes*tagBytes
}

// errChanged is of one range, and says nothing of the rest of its object.
var errChanged = fmt.Errorf("it has been changed: %w", os.ErrNotExist)

// decrypt fills a buffer with a part of a file, given a way to get a range of its object. It returns how far it got.
func (k objectKey) decrypt(part []byte, offset, fileBytes int64, get func(offset, bytes int64) ([]byte, error)) (n int, _ error) {
	if k == nil {
		data, err := get(offset, int64(len(part)))
		return copy(part, data), err
	}
	record, end := offset/recordBytes, (offset+int64(len(part))+recordBytes-1)/recordBytes
	data, err := get(record*encryptedRecord, min(end*encryptedRecord, k.objectBytes(fileBytes))-record*encryptedRecord)
	if err != nil {
		return 0, err
	}
	aead, skipped := k.cipher(), offset%recordBytes
	for encrypted := range slices.Chunk(data, encryptedRecord) {
		plain, err := aead.Open(encrypted[:0], nonceOf(record), encrypted, nil)
		if err != nil {
			return n, errChanged
		}
		n, record, skipped = n+copy(part[n:], plain[skipped:]), record+1, 0
	}
	return n, nil
}

// encrypt returns a file's object.
func (k objectKey) encrypt(file io.ReaderAt, fileBytes int64) *io.SectionReader {
	if k != nil {
		file = encrypter{k.cipher(), file, fileBytes}
	}
	return io.NewSectionReader(file, 0, k.objectBytes(fileBytes))
}

type encrypter struct {
	aead      cipher.AEAD
	file      io.ReaderAt
	fileBytes int64
}

// ReadAt takes only ranges within the object.
func (e encrypter) ReadAt(buf []byte, offset int64) (n int, _ error) {
	record, end := offset/encryptedRecord, (offset+int64(len(buf))+encryptedRecord-1)/encryptedRecord
	data := make([]byte, min(end*recordBytes, e.fileBytes)-record*recordBytes)
	if _, err := e.file.ReadAt(data, record*recordBytes); err != nil {
		return 0, err
	}
	encrypted, skipped := make([]byte, 0, encryptedRecord), offset%encryptedRecord
	for plain := range slices.Chunk(data, recordBytes) {
		n += copy(buf[n:], e.aead.Seal(encrypted, nonceOf(record), plain, nil)[skipped:])
		record, skipped = record+1, 0
	}
	return n, nil
}
