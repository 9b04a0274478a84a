// Package offloadtest lets tests search the objects of history, which are encrypted.
package offloadtest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"path"
	"slices"
)

// The layout is spelled out again, so that a change to it fails a test.
const idBytes, keyBytes, footerBytes, encryptedRecord = 16, 32, 50, 4096 + 16

// A Keyring has the key of each object whose stub it has been shown, and keeps it when that is deleted.
type Keyring map[string][]byte

// Learn takes the content of a stub.
func (k Keyring) Learn(stub []byte) {
	if footer := len(stub) - footerBytes; footer >= keyBytes {
		k[hex.EncodeToString(stub[footer:footer+idBytes])] = slices.Clone(stub[footer-keyBytes : footer])
	}
}

// Search reports whether an object has some text. It is not known unless the object can be decrypted.
func (k Keyring) Search(name string, object, text []byte) (found, known bool) {
	block, err := aes.NewCipher(k[path.Base(name)])
	if err != nil {
		return false, false
	}
	aead, _ := cipher.NewGCM(block) // which takes any AES
	file := make([]byte, 0, len(object))
	var number uint64
	for record := range slices.Chunk(object, encryptedRecord) {
		if file, err = aead.Open(file, binary.LittleEndian.AppendUint64(make([]byte, 4), number), record, nil); err != nil {
			return false, false
		}
		number++
	}
	return bytes.Contains(file, text), true
}
