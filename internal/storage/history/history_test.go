package history

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type instant struct{}

func (instant) Step(work func()) { work() }
func (instant) StepBytes() int   { return 8 << 10 }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

type written struct {
	at         Pointer
	key, value []byte
}

var kinds = map[string]func(*rand.Rand) []byte{
	"noise": func(r *rand.Rand) []byte { return noise(r, 600) },
	"text":  text,
	"tokens": func(r *rand.Rand) []byte {
		return hex.AppendEncode(nil, noise(r, []int{0, 300, 300, 20_000}[r.IntN(4)]))
	},
	"mixed": func(r *rand.Rand) []byte {
		return [][]byte{nil, noise(r, r.IntN(80)), text(r), text(r), text(r), bytes.Repeat(text(r), r.IntN(1+r.IntN(200)))}[r.IntN(6)]
	},
}

func noise(r *rand.Rand, length int) (b []byte) {
	for range length {
		b = append(b, byte(r.Uint32()))
	}
	return b
}

func text(r *rand.Rand) (b []byte) {
	for len(b) < 600 {
		b = fmt.Appendf(b, `{"sku":"%08x","quantity":%d,"description":"a thing that people buy"},`, r.Uint32(), r.IntN(9))
	}
	return b
}

// fill writes entries in several goes, and returns the files as they open afterwards.
func fill(fs vfs.FS, value func(*rand.Rand) []byte) (*Set, []written) {
	random, folder := rand.New(rand.NewPCG(1, 2)), NewFolder(fs, "/")
	set, tail := new(Set), Number(0)
	var all []written
	for range 8 {
		w := folder.NewWriter(set.Find(tail), 1<<20, instant{})
		for range 1 + random.IntN(800) {
			e := written{key: fmt.Append(nil, "key", len(all)), value: value(random)}
			e.at = must(w.Add(e.key, e.value))
			all = append(all, e)
		}
		grown := must(w.Finish())
		set, tail = set.With(grown), grown[len(grown)-1].Number
		w.Close()
	}
	var extents []Extent
	for _, f := range set.Files() {
		extents = append(extents, f.Extent)
	}
	set, flaws, err := NewFolder(fs, "/").Open(extents)
	if len(flaws) > 0 {
		err = flaws[0]
	}
	return must(set, err), all
}

func sweep(set *Set, live []written) (found []written, err error) {
	s := Sweep{Marks: Marks{}, Pacer: instant{}}
	for _, e := range live {
		check(s.Marks.Mark(set, e.key, e.at, Summarize(e.value)))
	}
	for _, f := range set.Files() {
		err = errors.Join(err, s.Visit(f, 0, func(at Pointer, key, value []byte) bool {
			found = append(found, written{at, bytes.Clone(key), bytes.Clone(value)})
			return true
		}))
	}
	return found, err
}

func same(a, b written) bool {
	return a.at == b.at && bytes.Equal(a.key, b.key) && bytes.Equal(a.value, b.value)
}

func TestEntriesComeBackByPointerAndByMark(t *testing.T) {
	for name, value := range kinds {
		set, all := fill(vfs.NewMem(), value)
		for _, e := range all {
			roundedUp := Pointer{e.at.Address, e.at.Length + 255}
			if key, value, err := set.Find(e.at.File()).Read(roundedUp); err != nil || !same(e, written{e.at, key, value}) {
				t.Fatalf("%s: %s came back as %s, %v", name, e.key, key, err)
			}
		}
		for _, f := range set.Files() {
			for offset, s := int64(0), (Sweep{Pacer: instant{}}); offset < f.Bytes; {
				offset = must(s.Check(f, offset, 10_000))
			}
		}
		for _, oneIn := range []int{1, 2, 50} {
			random := rand.New(rand.NewPCG(3, 4))
			live := slices.DeleteFunc(slices.Clone(all), func(written) bool { return random.IntN(oneIn) > 0 })
			if found, err := sweep(set, live); err != nil || !slices.EqualFunc(found, live, same) {
				t.Fatalf("%s: a sweep found %d of %d entries, %v", name, len(found), len(live), err)
			}
		}
	}
}

func TestTextShrinksAndNoiseHardlyGrows(t *testing.T) {
	for name, most := range map[string]float64{"text": 0.3, "noise": 1.04} {
		set, all := fill(vfs.NewMem(), kinds[name])
		if ratio := float64(set.Bytes()) / float64(600*len(all)); ratio > most {
			t.Errorf("%s takes %.2f of its size", name, ratio)
		}
	}
}

func TestFilesShareACodecUntilTheirEntriesChange(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	w := NewFolder(fs, "").NewWriter(nil, 256<<10, instant{})
	defer w.Close()
	for _, kind := range []string{"text", "tokens"} {
		for full := len(w.files) + 4; len(w.files) < full; {
			must(w.Add(nil, kinds[kind](random)))
		}
	}
	var extents []Extent
	for _, f := range must(w.Finish()) {
		extents = append(extents, f.Extent)
	}
	reopened, _, err := NewFolder(fs, "").Open(extents)
	check(err)
	for _, files := range [][]*File{w.files, reopened.Files()} {
		if first := files[0].codec; first == nil || files[2].codec != first || files[6].codec == first {
			t.Errorf("files of text have codecs %p and %p, and one of tokens %p", first, files[2].codec, files[6].codec)
		}
	}
}

func TestACopyTakesItsEntriesDictionaryUnlessThatWasForgotten(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		random, folder := rand.New(rand.NewPCG(1, 2)), NewFolder(vfs.NewMem(), "/")
		w := folder.NewWriter(nil, 1<<20, instant{})
		var last written
		for range 200 {
			last.key, last.value = []byte("key"), text(random)
			last.at = must(w.Add(last.key, last.value))
		}
		var batch Batch
		from := must(w.Finish())[0]
		if check(batch.Read(from, last.at)); forgotten {
			folder.ForgetDictionary()
		}
		out := folder.NewWriter(nil, 1<<20, instant{})
		at := must(out.Copy(&batch.Entries[0]))
		to := must(out.Finish())[0]
		if _, value, err := to.Read(at); err != nil || !bytes.Equal(value, last.value) || from.codec == nil || (to.codec == from.codec) == forgotten {
			t.Errorf("forgotten: %v; the same dictionary: %v; %v", forgotten, to.codec == from.codec, err)
		}
		w.Close()
		out.Close()
	}
}

func TestSweepNeverPassesOverAnEntryInSilence(t *testing.T) {
	fs := vfs.NewMem()
	set, all := fill(fs, kinds["text"])
	live := slices.DeleteFunc(slices.Clone(all), func(e written) bool { return e.key[len(e.key)-1]%2 == 0 })
	file := must(fs.OpenReadWrite(set.Files()[0].Path(), vfs.WriteCategoryUnspecified))
	noticed := 0
	for trial, e := range all[300:500] { // the first bytes of entries, live and dead, have their lengths
		var was [1]byte
		offset := e.at.Offset() + int64(trial%7)
		must(file.ReadAt(was[:], offset))
		must(file.WriteAt([]byte{was[0] ^ 1<<(trial%8)}, offset))
		if _, err := (&Sweep{Pacer: instant{}}).Check(set.Files()[0], 0, 1<<30); !errors.Is(err, ErrDamaged) {
			t.Fatalf("with byte %d spoiled, a check gave %v", offset, err)
		}
		if found, err := sweep(set, live); errors.Is(err, ErrDamaged) {
			noticed++
		} else if err != nil || !slices.EqualFunc(found, live, same) {
			t.Fatalf("with byte %d spoiled, a sweep found %d of %d entries, %v", offset, len(found), len(live), err)
		}
		must(file.WriteAt(was[:], offset))
	}
	if noticed < 100 {
		t.Fatalf("only %d flips were noticed", noticed)
	}
}
