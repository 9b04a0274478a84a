package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// A frame is repeated as Reed-Solomon shards, one to a datagram. Any n of them
// rebuild a frame that fills n.
const (
	maxShardBytes    = 1152 // leaves a packet within 1,280 bytes, which tunnels pass
	maxDataShards    = 128
	maxRepeatedBytes = maxDataShards * maxShardBytes

	datagramHeaderBytes = 1 + 8 + frameHeaderBytes + 1
	maxDatagramBytes    = datagramHeaderBytes + maxShardBytes + 16 // and the seal's tag
)

// shardLayout says how a frame is cut up. At 1% loss, its parity leaves about
// one frame in 50,000 unrecoverable, or fewer.
func shardLayout(frameBytes int) (data, parity, shardBytes int) {
	data = max(1, (frameBytes+maxShardBytes-1)/maxShardBytes)
	return data, 2 + (data+3)/8, max(1, (frameBytes+data-1)/data)
}

var codes sync.Map // data shards -> reedsolomon.Encoder

func erasureCode(data, parity int) reedsolomon.Encoder {
	code, ok := codes.Load(data)
	if !ok {
		made, err := reedsolomon.New(data, parity,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			panic(err) // shardLayout gives only valid counts
		}
		code, _ = codes.LoadOrStore(data, made)
	}
	return code.(reedsolomon.Encoder)
}

// A datagramHeader precedes each shard, after the protocol's version.
type datagramHeader struct {
	token uint64 // names the connection at the receiver
	frameHeader
	index uint8
}

func (h datagramHeader) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, protocolVersion), h.token)
	return append(h.frameHeader.append(b), h.index)
}

func parseDatagramHeader(datagram []byte) (h datagramHeader, ok bool) {
	if len(datagram) <= datagramHeaderBytes || datagram[0] != protocolVersion {
		return h, false
	}
	h = datagramHeader{binary.BigEndian.Uint64(datagram[1:]), parseFrameHeader(datagram[9:]), datagram[datagramHeaderBytes-1]}
	if h.length > maxRepeatedBytes {
		return h, false
	}
	data, parity, _ := shardLayout(int(h.length))
	return h, int(h.index) < data+parity
}

// A seal encrypts and authenticates the datagrams of one direction of one
// connection. Without a cipher, it leaves them as they are.
type seal struct {
	cipher cipher.AEAD
	nonce  [12]byte
}

// nonceFor never repeats under one key, because each frame is cut up once.
func (s *seal) nonceFor(h datagramHeader) []byte {
	binary.BigEndian.PutUint64(s.nonce[:], h.sequence)
	s.nonce[8] = h.index
	return s.nonce[:]
}

func (s *seal) appendDatagram(b []byte, h datagramHeader, shard []byte) []byte {
	b = h.append(slices.Grow(b, maxDatagramBytes))
	if s.cipher == nil {
		return append(b, shard...)
	}
	return s.cipher.Seal(b, s.nonceFor(h), shard, b[len(b)-datagramHeaderBytes:])
}

// open returns a datagram's shard, decrypted in place, or nil if it is not genuine.
func (s *seal) open(h datagramHeader, datagram []byte) []byte {
	shard := datagram[datagramHeaderBytes:]
	if s.cipher != nil {
		var err error
		if shard, err = s.cipher.Open(shard[:0], s.nonceFor(h), shard, datagram[:datagramHeaderBytes]); err != nil {
			return nil
		}
	}
	if _, _, shardBytes := shardLayout(int(h.length)); len(shard) != shardBytes {
		return nil
	}
	return shard
}

// A shredder cuts frames into shards, in memory that it reuses.
type shredder struct {
	memory []byte
	shards [][]byte
}

func (s *shredder) shred(frame []byte) [][]byte {
	data, parity, shardBytes := shardLayout(len(frame))
	s.memory = append(append(s.memory[:0], frame...), make([]byte, (data+parity)*shardBytes-len(frame))...)
	s.shards = slices.AppendSeq(s.shards[:0], slices.Chunk(s.memory, shardBytes))
	_ = erasureCode(data, parity).Encode(s.shards) // fails only if they differ in size
	return s.shards
}

// assemblies is how many frames' shards may interleave in the network.
const assemblies = 16

// An assembler rebuilds frames. A frame that stays incomplete gives way to a
// later one.
type assembler [assemblies]assembly

type assembly struct {
	frameHeader
	memory  []byte
	shards  [][]byte // into memory; empty while missing
	missing int
}

// add returns the frame, if this shard completes it.
func (a *assembler) add(h datagramHeader, shard []byte) (frame []byte, ok bool) {
	data, parity, shardBytes := shardLayout(int(h.length))
	f := &a[h.sequence%assemblies]
	if h.sequence > f.sequence {
		*f = assembly{h.frameHeader, make([]byte, (data+parity)*shardBytes), f.shards[:0], data}
		for room := range slices.Chunk(f.memory, shardBytes) {
			f.shards = append(f.shards, room[:0])
		}
	}
	if h.frameHeader != f.frameHeader || f.missing == 0 || len(f.shards[h.index]) > 0 {
		return nil, false
	}
	f.shards[h.index] = append(f.shards[h.index], shard...)
	if f.missing--; f.missing > 0 {
		return nil, false
	}
	err := erasureCode(data, parity).ReconstructData(f.shards) // into the room of the missing ones
	frame, f.memory = f.memory[:h.length:h.length], nil
	clear(f.shards)
	return frame, err == nil
}
