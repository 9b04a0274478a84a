package rdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

var save = flag.String("save", "", "keep the server's RDB file in testdata, under this name")

// A sample is a value, and the commands that make it. Each command lacks the key, which follows its name.
type sample struct {
	Value
	commands [][]any
}

// words has each size of number and of string that the packed layouts tell apart.
var words = []string{
	"", "a", "0", "12", "13", "127", "128", "-1", "-128", "-129", "4095", "-4096", "4096", "32767", "-32769", "8388607", "8388608",
	"2147483647", "-2147483649", "9223372036854775807", "-9223372036854775808", "007", "1.5", "\x00\xff\r\n", strings.Repeat("b", 63),
}

func numbers(n, step int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprint((i-1)*step))
	}
	return all
}

func collection(t Type, names []string) (s sample) {
	scores := []float64{0, 1, -2.5, 1e100, math.Inf(1), math.Inf(-1), 0.1, 70000}
	command := []any{map[Type]string{List: "RPUSH", Set: "SADD", SortedSet: "ZADD", Hash: "HSET"}[t]}
	for i, name := range names {
		m := Member{Name: []byte(name)}
		if t == SortedSet {
			m.Score = scores[i%len(scores)]
			command = append(command, fmt.Sprint(m.Score))
		}
		if command = append(command, name); t == Hash {
			m.Value = []byte(names[len(names)-1-i])
			command = append(command, m.Value)
		}
		s.Members = append(s.Members, m)
	}
	s.Type, s.commands = t, [][]any{command}
	return s
}

func streamSample() sample {
	s := sample{Value: Value{Type: Stream, Stream: &StreamValue{LastID: ID{1250, 0}}}}
	for i := range uint64(251) {
		e := StreamEntry{ID{1000 + i, i % 5 * 200}, [][]byte{[]byte("item"), []byte(words[int(i)%len(words)])}}
		if i%7 == 3 {
			e.Fields = append(e.Fields, []byte("note"), bytes.Repeat([]byte("n"), 200))
		}
		command := []any{"XADD", fmt.Sprintf("%d-%d", e.ID.Millis, e.ID.Sequence)}
		for _, word := range e.Fields {
			command = append(command, word)
		}
		if s.commands = append(s.commands, command); i != 2 {
			s.Stream.Entries = append(s.Stream.Entries, e)
		}
	}
	s.commands = append(s.commands, []any{"XDEL", "1002-400"}, []any{"XGROUP", "mail", "1001"},
		[]any{"XCLAIM", "mail", "w1", 0, "1000-0", "TIME", 5000, "RETRYCOUNT", 3, "FORCE", "JUSTID"})
	s.Stream.MaxDeletedID, s.Stream.EntriesAdded = ID{1002, 400}, 251
	s.Stream.Groups = []Group{{[]byte("mail"), ID{1001, 0}, -1, []Consumer{{Name: []byte("w1")}}, []Pending{{ID{1000, 0}, 0, 5000, 3}}}}
	return s
}

func samples() map[string]sample {
	all := map[string]sample{"stream": streamSample()}
	long := slices.Clone(words)
	for _, size := range []int{64, 125, 126, 253, 254, 4095, 4096, 16377, 16378, 16379, 70000} {
		long = append(long, strings.Repeat("c", size))
	}
	for i, word := range long {
		all[fmt.Sprint("string ", i)] = sample{Value{Type: String, Text: []byte(word)}, [][]any{{"SET", word}}}
	}
	for _, t := range []Type{List, Set, SortedSet, Hash} {
		for name, members := range map[string][]string{
			"short": words, "long": long, "many": numbers(600, 3), "int16": numbers(5, 1), "int32": numbers(5, 1<<20), "int64": numbers(5, 1<<40),
		} {
			all[fmt.Sprint(t, " ", name)] = collection(t, members)
		}
	}
	return all
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectSample(t *testing.T, key string, got Value) {
	t.Helper()
	want := samples()[key].Value
	if got.Type == Stream && got.Stream.MaxDeletedID == (ID{}) { // which Redis 6 does not keep
		want.Stream.MaxDeletedID, want.Stream.EntriesAdded = ID{}, 250
	}
	if !got.Equal(&want) {
		t.Errorf("%s reads as %.300q", key, fmt.Sprint(got, got.Stream))
	}
}

func TestPayloadsGoBothWaysWithARealServer(t *testing.T) {
	server, ctx := valkeytest.Start(t), t.Context()
	oldStreams := server.InfoMap(ctx, "server").Item("Server", "redis_version") < "7.2"
	for key, s := range samples() {
		for _, command := range s.commands {
			if command = slices.Insert(slices.Clone(command), 1, any(key)); command[0] == "XGROUP" {
				command = slices.Insert(command, 1, "CREATE")
			}
			must(t, server.Do(ctx, command...).Err())
		}
		from := []string{key}
		if s.Type != Stream || !oldStreams {
			must(t, server.Restore(ctx, "copy", 0, string(AppendPayload(nil, &s.Value))).Err())
			from = append(from, "copy")
		}
		for _, name := range from {
			payload, err := server.Dump(ctx, name).Bytes()
			must(t, err)
			v, err := ParsePayload(payload, AnySize)
			if err != nil {
				t.Fatalf("%s, of %s: %v", name, key, err)
			}
			expectSample(t, key, v)
		}
		must(t, server.Del(ctx, "copy").Err())
	}
	must(t, server.Do(ctx, "PEXPIREAT", "string 1", 4_000_000_000_000).Err())
	for key, fields := range map[string]int{"expiring 1": 1, "expiring 600": 600} {
		must(t, server.Do(ctx, slices.Insert(collection(Hash, numbers(fields, 1)).commands[0], 1, any(key))...).Err())
		if server.Do(ctx, "HPEXPIREAT", key, 4_000_000_000_000, "FIELDS", 1, "-1").Err() != nil {
			must(t, server.Del(ctx, key).Err())
		}
	}
	must(t, server.Save(ctx).Err())
	file, err := os.ReadFile(filepath.Join(server.Dir, "dump.rdb"))
	must(t, err)
	if expectFile(t, file); *save != "" {
		must(t, os.WriteFile(filepath.Join("testdata", *save+".rdb"), file, 0o600))
	}
}

func readFile(content []byte, visit func(*Item) error) error {
	f, err := OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	return f.Each(visit)
}

func expectFile(t *testing.T, content []byte) {
	found := 0
	must(t, readFile(content, func(item *Item) error {
		key := string(item.Key)
		if strings.HasPrefix(key, "expiring") {
			again, err := ParsePayload(AppendPayload(nil, &item.Value), AnySize)
			wrong := func(m Member) bool { return m.ExpiresAt != map[string]int64{"-1": 4_000_000_000_000}[string(m.Name)] }
			if !item.FieldsExpire() || slices.ContainsFunc(item.Members, wrong) || err != nil || !again.Equal(&item.Value) {
				t.Errorf("%s lacks %q, has %.200v, and comes back with %v", key, item.Lacks, fmt.Sprint(item.Members), err)
			}
			return nil
		}
		if found++; (item.ExpiresAt == 4_000_000_000_000) != (key == "string 1") {
			t.Errorf("%s expires at %d", key, item.ExpiresAt)
		}
		expectSample(t, key, item.Value)
		return nil
	}))
	if found != len(samples()) {
		t.Errorf("the file has %d keys, want %d", found, len(samples()))
	}
}

// savedFiles were written by the test above, with -save.
func savedFiles(t *testing.T, test func(t *testing.T, content []byte)) {
	for _, name := range []string{"redis-6.2", "redis-7.2", "redis-8.8", "valkey-9"} {
		content, err := os.ReadFile(filepath.Join("testdata", name+".rdb"))
		must(t, err)
		t.Run(name, func(t *testing.T) { test(t, content) })
	}
}

func TestFilesOfEachReleaseAreRead(t *testing.T) { savedFiles(t, expectFile) }

func TestDamagedFilesAreRefused(t *testing.T) {
	savedFiles(t, func(t *testing.T, content []byte) {
		random, ignore := rand.New(rand.NewPCG(1, 2)), func(*Item) error { return nil }
		for range 200 {
			at, bad := random.IntN(len(content)), slices.Clone(content)
			if bad[at] ^= 1 << random.IntN(8); readFile(bad, ignore) == nil || readFile(content[:at], ignore) == nil {
				t.Fatalf("a file that is changed or cut at byte %d is taken", at)
			}
			clear(bad[len(bad)-checksumBytes:]) // now only the decoder can tell, and must not crash
			_ = readFile(bad, ignore)
		}
	})
}

func sealed(body ...byte) []byte {
	b := append(slices.Clone(body), writtenVersion, 0)
	return binary.LittleEndian.AppendUint64(b, checksum(0, b))
}

func TestBadPayloadsAreRefused(t *testing.T) {
	huge := []byte{length64, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
	bomb := slices.Concat([]byte{plainString, lzfText}, appendLength(nil, 2+3*10000), appendLength(nil, 1+264*10000), []byte{0, 'x'}, bytes.Repeat([]byte{0xe0, 0xff, 0}, 10000))
	for name, c := range map[string]struct {
		payload []byte
		want    error
	}{
		"nothing":                   {nil, ErrFooter},
		"text":                      {[]byte("this is no payload at all"), ErrFooter},
		"a string of endless size":  {sealed(append([]byte{plainString}, huge...)...), ErrMalformed},
		"a list of endless size":    {sealed(append([]byte{plainList}, huge...)...), ErrMalformed},
		"an empty set":              {sealed(plainSet, 0), ErrMalformed},
		"a member twice":            {sealed(plainSet, 2, 1, 'a', 1, 'a'), ErrMalformed},
		"a score that is no number": {sealed(textScores, 1, 1, 'a', 3, 'n', 'a', 'n'), ErrMalformed},
		"bytes after the value":     {sealed(plainString, 1, 'a', 'b'), ErrMalformed},
		"a reference before LZF":    {sealed(plainString, lzfText, 2, 3, 0x20, 0), ErrMalformed},
		"more than the room":        {sealed(bomb...), ErrTooLarge},
		"a module's value":          {sealed(moduleValue, 0, 0), UnsupportedError("a value of the module type AAAAAAAAA")},
		"an unknown type":           {sealed(99), UnsupportedError("a value of type 99 in RDB version 9")},
	} {
		if _, err := ParsePayload(c.payload, 1<<20); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestEncodingsOfOldFilesAreRead(t *testing.T) {
	for _, c := range []struct {
		body []byte
		want Value
	}{
		{[]byte{hashZipmap, 9, 1, 1, 'f', 1, 2, 'v', 0, 0, packedEnd}, Value{Type: Hash, Members: []Member{{Name: []byte("f"), Value: []byte("v")}}}},
		{[]byte{textScores, 2, 1, 'a', 1, '7', 1, 'b', 254}, Value{Type: SortedSet, Members: []Member{{Name: []byte("a"), Score: 7}, {Name: []byte("b"), Score: math.Inf(1)}}}},
	} {
		if got, err := ParsePayload(sealed(c.body...), AnySize); err != nil || !got.Equal(&c.want) {
			t.Errorf("got %v, %v, want %v", got, err, c.want)
		}
	}
}

// FuzzPayload checks that whatever is read can be written, and then reads the same.
func FuzzPayload(f *testing.F) {
	for _, s := range samples() {
		if payload := AppendPayload(nil, &s.Value); len(payload) < 20_000 {
			f.Add(payload[:len(payload)-footerBytes])
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if v, err := ParsePayload(sealed(body...), 1<<20); err == nil {
			if again, err := ParsePayload(AppendPayload(nil, &v), AnySize); err != nil || !again.Equal(&v) {
				t.Fatalf("%v is written as %v (%v)", v, again, err)
			}
		}
	})
}

func streamOfOne(value []byte) Value {
	return Value{Type: Stream, Stream: &StreamValue{Entries: []StreamEntry{{ID{1, 0}, [][]byte{{'f'}, value}}}, LastID: ID{1, 0}, EntriesAdded: 1}}
}

func TestListpacksOfBothWidthsAreRead(t *testing.T) {
	for size, narrow := range map[int][]byte{16378: {0x7f, 0xff}, 2097146: {0x7f, 0xff, 0xff}} {
		text := bytes.Repeat([]byte("x"), size)
		for _, back := range [][]byte{narrow, append([]byte{0}, bytes.Repeat([]byte{0xff}, len(narrow))...)} {
			w := listpackWriter{items: slices.Concat(binary.LittleEndian.AppendUint32([]byte{0xf0}, uint32(size)), text, back), count: 1}
			w.number(0)
			want := Value{Type: Set, Members: named([][]byte{text, {'0'}})}
			if got, err := ParsePayload(sealed(w.appendTo([]byte{setListpack})...), AnySize); err != nil || !got.Equal(&want) {
				t.Errorf("an item that ends in %x is not read: %v", back, err)
			}
		}
		if odd, even := streamOfOne(text), streamOfOne(text[1:]); odd.Portable() || !even.Portable() {
			t.Errorf("a value of %d bytes should be the one that is not portable", size)
		}
	}
}

func TestAMiscountedStreamIsRead(t *testing.T) {
	const fromLengthToEnd = 9
	want := streamOfOne([]byte("v"))
	body := appendStream([]byte{stream3}, want.Stream)
	body[len(body)-fromLengthToEnd] = 5
	if got, err := ParsePayload(sealed(body...), AnySize); err != nil || !got.Equal(&want) {
		t.Errorf("got %v, %v", got.Stream, err)
	}
}

func TestAnArrayInAFileIsPassedOver(t *testing.T) {
	const eight = "12345678"
	array := "\x1c\x01a\x04\x01\x03" + "\x00\x00\x02hi" + "\x01\x01" + eight + "\x02\x02" + eight + "\x03\x03\x01s"
	var got []string
	must(t, readFile([]byte("REDIS0014"+array+"\x00\x01k\x01v\xff"+strings.Repeat("\x00", checksumBytes)), func(item *Item) error {
		got = append(got, fmt.Sprintf("%s=%s%s", item.Key, item.Text, item.Lacks))
		return nil
	}))
	if want := []string{"a=a value of Redis's array type", "k=v"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestDigestsAgreeWithEqual(t *testing.T) {
	var all []Entry
	for _, s := range samples() {
		reversed := s.Value
		reversed.Members = slices.Clone(s.Members)
		slices.Reverse(reversed.Members)
		all = append(all, Entry{Value: s.Value}, Entry{Value: reversed}, Entry{Value: s.Value, ExpiresAt: 1})
	}
	for _, a := range all {
		digest := a.Digest()
		for _, b := range all {
			if same := a.ExpiresAt == b.ExpiresAt && a.Equal(&b.Value); same != (digest == b.Digest()) {
				t.Fatalf("%.100v and %.100v are the same: %v, unlike their digests", a, b, same)
			}
		}
	}
}
