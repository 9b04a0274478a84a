package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"
)

func TestAnyEnoughShardsRebuildAFrame(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sealer, opener := newSeal(make([]byte, 16)), newSeal(make([]byte, 16))
	var s shredder
	var a assembler
	const blockBytes = maxDataShards * maxShardBytes
	for i, size := range []int{0, 1, maxShardBytes, maxShardBytes + 1, 30_001, blockBytes, blockBytes + 1, 500_001, maxRepeatedBytes, 7} {
		frame := numbered(i, size)[:size]
		shards, l := s.shred(frame), layoutOf(size)
		arrivals, completeBlocks := make([]int, l.blocks), 0
		for arrived, index := range random.Perm(len(shards)) {
			completes := false
			if arrivals[index%l.blocks]++; arrivals[index%l.blocks] == l.data {
				completeBlocks++
				completes = completeBlocks == l.blocks
			}
			sent := datagramHeader{9, frameHeader{length: uint32(size), sequence: uint64(1 + i*assemblies)}, uint16(index)}
			datagram := sealer.appendDatagram(nil, sent, shards[index])
			h, ok := parseDatagramHeader(datagram)
			if !ok || h != sent || len(datagram) > maxDatagramBytes {
				t.Fatalf("%+v came out as %+v, in %d bytes", sent, h, len(datagram))
			}
			shard := opener.open(h, datagram)
			got, ok := a.add(h, shard)
			if ok != completes || ok && !bytes.Equal(got, frame) {
				t.Fatalf("%d bytes: wrong result from %d shards of %+v", size, arrived+1, l)
			}
			if _, ok := a.add(h, shard); ok {
				t.Fatal("a duplicate completed a frame")
			}
		}
	}
}

func TestALargeFrameSurvivesARunOfLosses(t *testing.T) {
	const lostFrom, lost = 100, 150
	frame := numbered(1, 1<<20)
	var a assembler
	for index, shard := range new(shredder).shred(frame) {
		if index >= lostFrom && index < lostFrom+lost {
			continue
		}
		h := datagramHeader{frameHeader: frameHeader{length: uint32(len(frame)), sequence: 1}, index: uint16(index)}
		if got, ok := a.add(h, shard); ok && bytes.Equal(got, frame) {
			return
		}
	}
	t.Error("the frame was not rebuilt")
}

func TestEveryShardOfAFrameHasItsOwnNonce(t *testing.T) {
	var s seal
	nonces, shards := map[string]bool{}, layoutOf(maxRepeatedBytes).shards()
	for index := range shards {
		nonces[string(s.nonceFor(datagramHeader{index: uint16(index)}))] = true
	}
	if len(nonces) != shards {
		t.Errorf("%d shards share %d nonces", shards, len(nonces))
	}
}

func TestSealedDatagramsAreSecretAndTamperProof(t *testing.T) {
	s := newSeal(make([]byte, 16))
	secret := []byte("a user's balance")
	datagram := s.appendDatagram(nil, datagramHeader{1, frameHeader{length: uint32(len(secret)), sequence: 1}, 0}, secret)
	if bytes.Contains(datagram, secret) {
		t.Error("the shard is in the clear")
	}
	for i := range datagram {
		changed := bytes.Clone(datagram)
		changed[i] ^= 1
		if h, ok := parseDatagramHeader(changed); ok && s.open(h, changed) != nil {
			t.Errorf("a change to byte %d went unnoticed", i)
		}
	}
}

func TestInboxMergesStreamAndRepeats(t *testing.T) {
	var got []byte
	in := inbox{receive: func(frame []byte) { got = append(got, frame[0]) }}
	old, restarted := &connection{peer: hello{Incarnation: 1}}, &connection{peer: hello{Incarnation: 2}}
	stream, repeat := in.deliver, in.deliverRepeat
	for i, step := range []struct {
		take     func(*connection, uint64, []byte)
		from     *connection
		sequence byte
		want     []byte
	}{
		{stream, old, 1, []byte{1}},
		{repeat, old, 1, nil},
		{repeat, old, 2, []byte{2}},
		{repeat, old, 4, nil},
		{repeat, old, 5, nil},
		{stream, old, 2, nil},
		{stream, old, 3, []byte{3, 4, 5}},
		{repeat, old, 7, nil},
		{stream, old, 8, []byte{8}},
		{repeat, old, 10, nil},
		{stream, restarted, 9, []byte{9}},
		{repeat, old, 10, nil},
	} {
		got = nil
		if step.take(step.from, uint64(step.sequence), []byte{step.sequence}); !slices.Equal(got, step.want) {
			t.Fatalf("step %d delivered %v, want %v", i, got, step.want)
		}
	}
}

func TestLossDetector(t *testing.T) {
	var d lossDetector
	var counts packetCounts
	for _, step := range []struct {
		why                    string
		second                 int
		overflowing            bool
		lostOfThousand         uint32
		wantLossy, wantRepeats bool
	}{
		{"no loss", 1, false, 0, false, false},
		{"one burst", 2, false, 5, false, true},
		{"and no more", 3, false, 0, false, false},
		{"another, much later", 30, false, 1, false, true},
		{"a second one soon", 31, false, 1, true, true},
		{"quiet for a while", 90, false, 0, true, true},
		{"quiet for a minute", 92, false, 0, false, false},
		{"loss again", 100, false, 10, false, true},
		{"and again", 101, false, 10, true, true},
		{"a brief outage", 102, false, 300, true, true},
		{"its end", 103, false, 10, true, true},
		{"heavy loss", 104, false, 300, true, true},
		{"which goes on", 105, false, 300, true, false},
		{"its aftermath", 106, false, 10, true, false},
		{"the repeats had caused it", 120, false, 0, true, false},
		{"loss without repeats", 121, false, 10, true, true},
		{"an overflow", 122, true, 10, true, false},
	} {
		now := time.Duration(step.second) * time.Second
		counts = packetCounts{sent: counts.sent + 1000, retransmitted: counts.retransmitted + step.lostOfThousand}
		d.observe(now, counts, step.overflowing)
		if d.isLossy(now) != step.wantLossy || d.wantsRepeats(now) != step.wantRepeats {
			t.Errorf("%s: lossy is %v, and repeating is %v", step.why, d.isLossy(now), d.wantsRepeats(now))
		}
	}
}

func TestRepeatsStopOnALinkWhoseQueueStaysLong(t *testing.T) {
	var d lossDetector
	var counts packetCounts
	var now time.Duration
	for _, step := range []struct {
		why                string
		queueTime, lasting time.Duration
		wantRepeats        bool
	}{
		{"a lossy link", 5 * time.Millisecond, 5 * time.Second, true},
		{"a burst", 200 * time.Millisecond, sampleTime / 2, true},
		{"late acknowledgements", 40 * time.Millisecond, 5 * time.Second, true},
		{"a standing queue", 200 * time.Millisecond, 2 * sampleTime, false},
		{"its end", 0, restTime + time.Second, true},
	} {
		for end := now + step.lasting; now < end; now += lossPollInterval {
			counts = packetCounts{counts.sent + 100, counts.retransmitted + 1, step.queueTime}
			d.observe(now, counts, false)
		}
		if d.wantsRepeats(now) != step.wantRepeats {
			t.Errorf("%s: repeating is %v", step.why, !step.wantRepeats)
		}
	}
}

func TestAQuietConnectionRepeatsUntilItProvesLossless(t *testing.T) {
	var d lossDetector
	var counts packetCounts
	var now time.Duration
	for range 2 { // when new, and after a loss
		for range proofPackets {
			if !d.wantsRepeats(now) || d.isLossy(now) {
				t.Fatalf("after %+v, lossy is %v, and repeating is %v", counts, d.isLossy(now), d.wantsRepeats(now))
			}
			now += time.Second
			counts.sent++
			d.observe(now, counts, false)
		}
		if d.wantsRepeats(now) {
			t.Fatalf("still repeating after %+v", counts)
		}
		counts.retransmitted++
		d.observe(now, counts, false)
	}
}

func TestRepeatsOvertakeAStalledStream(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, n *testNetwork) {
		link := n.emulate().Between(0, 1)
		a, b := n.start(1), n.start(11)
		sent := 0
		exchange := func() {
			a.Send(11, Control, numbered(sent, sent*997%20_000))
			if got := numberOf(t, b.next(t).frame); got != sent {
				t.Fatalf("got frame %d, want %d", got, sent)
			}
			sent++
		}
		isRepeated := func() bool {
			before := a.Stats().FramesRepeated
			exchange()
			return a.Stats().FramesRepeated > before
		}
		await(t, "a new connection to repeat", isRepeated)
		await(t, "the link to prove lossless", func() bool { return !isRepeated() })
		link.Shape(0, 0, 0.01)
		await(t, "the loss to be noticed", isRepeated)

		// Stall the stream for an hour, behind a second copy of the first frame.
		link.Shape(time.Hour, 0, 0)
		ch := a.channel(channelKey{11, Control})
		ch.mu.Lock()
		ch.connections[0].enqueue(&outgoing{frameHeader: frameHeader{sequence: 1}, kept: true})
		ch.mu.Unlock()
		for _, delay := range []time.Duration{0, 4 * time.Millisecond} { // with which the UDP socket is muted
			link.Shape(delay, 0, 0)
			for range 20 {
				exchange()
			}
		}
	})
}

func TestDatagramsReachAnIPv4AddressFromASocketOfEitherFamily(t *testing.T) {
	to := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = to.Close() }()
	_ = to.SetDeadline(time.Now().Add(testTimeout))
	for _, listen := range []string{"127.0.0.1:0", ":0"} {
		n := &testNetwork{t: t}
		from := n.start(1, func(o *Options) {
			_ = o.Listener.Close()
			o.Listener = must(net.Listen("tcp", listen))
		})
		from.endpoint.send(to.LocalAddr().(*net.UDPAddr).AddrPort(), []byte("onetwo"), 3)
		for _, want := range []string{"one", "two"} {
			if got := make([]byte, 16); string(got[:must(to.Read(got))]) != want {
				t.Errorf("from %s came %q, not %q", listen, got, want)
			}
		}
	}
}

func FuzzDatagrams(f *testing.F) {
	var plain seal
	shards := new(shredder).shred([]byte("frame"))
	datagram := plain.appendDatagram(nil, datagramHeader{1, frameHeader{length: 5, sequence: 1}, 2}, shards[2])
	f.Add(datagram, datagram)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var a assembler
		for _, datagram := range [][]byte{first, second} {
			if h, ok := parseDatagramHeader(datagram); ok && plain.open(h, datagram) != nil {
				if frame, ok := a.add(h, plain.open(h, datagram)); ok && len(frame) != int(h.length) {
					t.Errorf("%+v gave a frame of %d bytes", h, len(frame))
				}
			}
		}
	})
}

func BenchmarkRepeat(b *testing.B) {
	for _, size := range []int{100, 1500, 20_000, 100_000} {
		frame := numbered(1, size)
		var s shredder
		var plain seal
		b.Run(fmt.Sprint("shred/", size), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				s.datagrams = s.datagrams[:0]
				for _, shard := range s.shred(frame) {
					s.datagrams = plain.appendDatagram(s.datagrams, datagramHeader{}, shard)
				}
			}
		})
		b.Run(fmt.Sprint("assemble/", size), func(b *testing.B) {
			b.ReportAllocs()
			var a assembler
			h, shards := datagramHeader{frameHeader: frameHeader{length: uint32(size)}}, s.shred(frame)
			for b.Loop() {
				h.sequence++
				for i, shard := range shards {
					h.index = uint16(i)
					a.add(h, shard)
				}
			}
		})
	}
}
