package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/reedsolomon"

	"github.com/homestead-db/homestead/internal/base/pool"
)

// A frame is repeated as Reed-Solomon shards, one to a datagram.
const (
	maxShardBytes = 1152 // leaves a packet within 1,280 bytes, which tunnels pass
	// maxDataShards, in one block, keeps coding cheap: the cost of a byte grows
	// with the block.
	maxDataShards = 32
	// maxRepeatedBytes has room for the frames of a flood of writes. One that is not
	// repeated holds up all that follow, until TCP has brought it.
	maxRepeatedBytes = 2 << 20

	// datagramVersion covers the header and the layout. A datagram of another is
	// ignored, and TCP still brings its frame.
	datagramVersion = 2

	datagramHeaderBytes = 1 + 8 + frameHeaderBytes + 2
	maxDatagramBytes    = datagramHeaderBytes + maxShardBytes + 16 // and the seal's tag
)

// A layout says how a frame is cut up: into shards of its own bytes, in order, and
// then shards of parity. They are dealt to the blocks in turn, which spreads a run
// of losses. Any data of a block's shards rebuild it.
type layout struct {
	blocks       int
	data, parity int // shards in each block
	shardBytes   int
}

// layoutOf gives enough parity that 1% loss leaves about one frame in 50,000
// unrecoverable, or fewer.
func layoutOf(frameBytes int) layout {
	blocks := piecesOf(frameBytes, maxDataShards*maxShardBytes)
	data := piecesOf(frameBytes, blocks*maxShardBytes)
	return layout{blocks, data, 2 + (data+3)/8, piecesOf(frameBytes, blocks*data)}
}

// piecesOf divides, and rounds up to at least 1.
func piecesOf(whole, piece int) int { return max(1, (whole+piece-1)/piece) }

func (l layout) shards() int { return l.blocks * (l.data + l.parity) }

// appendBlock appends those of a frame's shards that make up one block.
func (l layout) appendBlock(to, shards [][]byte, block int) [][]byte {
	for i := block; i < len(shards); i += l.blocks {
		to = append(to, shards[i])
	}
	return to
}

// codes are by the number of data shards.
var codes [maxDataShards + 1]atomic.Pointer[reedsolomon.Encoder]

func (l layout) code() reedsolomon.Encoder {
	if code := codes[l.data].Load(); code != nil {
		return *code
	}
	made, err := reedsolomon.New(l.data, l.parity,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(err) // layoutOf gives only valid counts
	}
	codes[l.data].Store(&made)
	return made
}

// A datagramHeader precedes each shard, after datagramVersion.
type datagramHeader struct {
	token uint64 // names the connection at the receiver
	frameHeader
	index uint16
}

func (h datagramHeader) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, datagramVersion), h.token)
	return binary.BigEndian.AppendUint16(h.frameHeader.append(b), h.index)
}

func parseDatagramHeader(datagram []byte) (h datagramHeader, ok bool) {
	if len(datagram) <= datagramHeaderBytes || datagram[0] != datagramVersion {
		return h, false
	}
	h.token, h.frameHeader = binary.BigEndian.Uint64(datagram[1:]), parseFrameHeader(datagram[9:])
	h.index = binary.BigEndian.Uint16(datagram[9+frameHeaderBytes:])
	return h, h.length <= maxRepeatedBytes && int(h.index) < layoutOf(int(h.length)).shards()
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
	binary.BigEndian.PutUint16(s.nonce[8:], h.index)
	return s.nonce[:]
}

func (s *seal) datagramBytes(h datagramHeader) int {
	bytes := datagramHeaderBytes + layoutOf(int(h.length)).shardBytes
	if s.cipher != nil {
		bytes += s.cipher.Overhead()
	}
	return bytes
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
	if len(shard) != layoutOf(int(h.length)).shardBytes {
		return nil
	}
	return shard
}

// A shredder cuts frames into shards, in memory that it reuses.
type shredder struct {
	memory        []byte
	shards, block [][]byte
	datagrams     []byte // for its user to fill
}

// shredders are shared, so that no connection keeps the memory of its largest frame.
var shredders = sync.Pool{New: func() any { return new(shredder) }}

// vectorBytes are coded at a time. Any fewer take a loop over every pair of shards, which costs more than all the rest.
const vectorBytes = 64

// shred returns shards that lie in the frame, as far as it fills them. Each byte of parity depends only on those at
// its own offset, so they are coded together with what follows them, up to a whole vector.
func (s *shredder) shred(frame []byte) [][]byte {
	l := layoutOf(len(frame))
	width, data := piecesOf(l.shardBytes, vectorBytes)*vectorBytes, l.blocks*l.data
	for s.shards = s.shards[:0]; len(frame) >= width && len(s.shards) < data; frame = frame[l.shardBytes:] {
		s.shards = append(s.shards, frame[:width])
	}
	rest := (l.shards() - len(s.shards)) * width
	s.memory = slices.Grow(s.memory[:0], rest)[:rest]
	for shard := range slices.Chunk(s.memory, width) {
		if s.shards = append(s.shards, shard); len(s.shards) <= data {
			n := copy(shard[:l.shardBytes], frame)
			clear(shard[n:])
			frame = frame[n:]
		}
	}
	for block := range l.blocks {
		s.block = l.appendBlock(s.block[:0], s.shards, block)
		_ = l.code().Encode(s.block) // fails only if they differ in size
	}
	for i := range s.shards {
		s.shards[i] = s.shards[i][:l.shardBytes]
	}
	return s.shards
}

// assemblies is how many frames' shards may interleave in the network.
const assemblies = 16

// An assembler rebuilds frames. A frame that stays incomplete gives way to a
// later one.
type assembler [assemblies]assembly

type assembly struct {
	frameHeader
	memory     []byte
	shards     [][]byte // into memory; empty while missing
	missing    []int    // shards, by block
	incomplete int      // blocks
	patched    bool     // some parity has been taken
}

// add returns the frame, if this shard completes it.
func (a *assembler) add(h datagramHeader, shard []byte) (frame []byte, ok bool) {
	l := layoutOf(int(h.length))
	f, block := &a[h.sequence%assemblies], int(h.index)%l.blocks
	if h.sequence > f.sequence {
		f.begin(h.frameHeader, l)
	}
	if h.frameHeader != f.frameHeader || f.incomplete == 0 || f.missing[block] == 0 || len(f.shards[h.index]) > 0 {
		return nil, false
	}
	f.shards[h.index], f.patched = append(f.shards[h.index], shard...), f.patched || int(h.index) >= l.blocks*l.data
	if f.missing[block]--; f.missing[block] > 0 {
		return nil, false
	}
	// This fills the room of the missing shards.
	if f.patched && l.code().ReconstructData(l.appendBlock(make([][]byte, 0, l.data+l.parity), f.shards, block)) != nil {
		return nil, false
	}
	if f.incomplete--; f.incomplete > 0 {
		return nil, false
	}
	frame, f.memory = f.memory[:h.length], nil
	clear(f.shards)
	return frame, true
}

func (f *assembly) begin(h frameHeader, l layout) {
	clear(f.shards)
	pool.Put(f.memory)
	*f = assembly{h, pool.Get(l.shards() * l.shardBytes), f.shards[:0], f.missing[:0], l.blocks, false}
	for room := range slices.Chunk(f.memory, l.shardBytes) {
		f.shards = append(f.shards, room[:0])
	}
	for range l.blocks {
		f.missing = append(f.missing, l.data)
	}
}
