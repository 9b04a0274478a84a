package cell_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/core/sequencer"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/event"
)

// released is the last version that a release has written. Its bytes, and those of
// the versions before it, never change.
const released wire.Version = 7

const (
	pinsFolder = "testdata/formats" // with a file for each package
	repin      = "go test ./internal/core/cell -run TestFormatsArePinned -pin"
	preamble   = "# The version and kind of an example, its bytes, and the fields that they decode to.\n# Written by: " + repin + "\n"
)

var repinning = flag.Bool("pin", false, "rewrite "+pinsFolder+", except for the bytes of released versions")

// A kind is a type of message or record, with the way that the product codes it.
type kind struct {
	name   string
	of     reflect.Type
	encode func(wire.Version, wire.Value) []byte
	decode func(wire.Version, []byte) (wire.Value, error)
}

func allKinds() (kinds []kind) {
	kinds = slices.Concat(sentKinds("message", host.Messages()), sentKinds("letter", relay.Bodies))
	for _, of := range cell.RecordKinds.Types() {
		kinds = append(kinds, kind{
			"record " + of.String(), of,
			func(v wire.Version, record wire.Value) []byte { return v.Append(nil, &cell.Records{record}) },
			func(_ wire.Version, data []byte) (wire.Value, error) {
				var list cell.Records
				if err := wire.Decode(data, &list); err != nil || len(list) != 1 {
					return nil, errors.Join(err, fmt.Errorf("%d records", len(list)))
				}
				return list[0], nil
			},
		})
	}
	for _, of := range []reflect.Type{reflect.TypeFor[split.Record](), reflect.TypeFor[split.Step]()} {
		kinds = append(kinds, kind{
			"stored " + of.String(), of,
			func(_ wire.Version, value wire.Value) []byte { return event.Encode(value) },
			func(_ wire.Version, data []byte) (wire.Value, error) {
				value := reflect.New(of).Interface().(wire.Value)
				return value, event.Decode(data, value)
			},
		})
	}
	// Nothing but their own bytes tells the reader of these their version.
	for _, example := range []any{sequencer.Payload{}, receiver.Checkpoint{}, group.Header{}, group.Members{}, partition.Header{}} {
		of := reflect.TypeOf(example)
		kinds = append(kinds, kind{
			"stored " + of.String(), of,
			func(v wire.Version, value wire.Value) []byte {
				if _, ok := value.(*group.Members); ok {
					v = 1 // as in a log's entries
				}
				return v.Append(nil, value)
			},
			func(_ wire.Version, data []byte) (wire.Value, error) {
				value := reflect.New(of).Interface().(wire.Value)
				if _, ok := value.(*group.Members); ok {
					in := wire.Version(1).Decoder(data)
					value.Code(&in)
					return value, in.Err()
				}
				if checkpoint, ok := value.(*receiver.Checkpoint); ok {
					checkpoint.Lanes = new(lane.State)
				}
				return value, wire.Decode(data, value)
			},
		})
	}
	return kinds
}

// sentKinds lists a union whose values are in the version of their frame.
func sentKinds(family string, union *wire.Union) (kinds []kind) {
	for _, of := range union.Types() {
		kinds = append(kinds, kind{
			family + " " + of.String(), of,
			func(v wire.Version, value wire.Value) []byte {
				c := v.Encoder(nil)
				union.Code(&c, &value)
				return c.Buffer()
			},
			func(v wire.Version, data []byte) (value wire.Value, err error) {
				c := v.Decoder(data)
				union.Code(&c, &value)
				c.Require(!c.More())
				return value, c.Err()
			},
		})
	}
	return kinds
}

// A pin is an example of a kind in one version.
type pin struct {
	version wire.Version
	kind    string
	data    []byte
	fields  string
}

// kept reports whether the kind is found on disks, and so outlives the speaking of its version.
func (p pin) kept() bool {
	return p.kind == "message directory.Record" || !strings.HasPrefix(p.kind, "message ") && !strings.HasPrefix(p.kind, "letter ")
}

// read returns what a pin's bytes mean today.
func (p pin) read(kinds []kind) (wire.Value, error) {
	i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == p.kind })
	if i < 0 {
		return nil, errors.New("the kind is gone")
	}
	value, err := kinds[i].decode(p.version, p.data)
	switch {
	case err != nil:
		return nil, err
	case reflect.TypeOf(value).Elem() != kinds[i].of:
		return nil, fmt.Errorf("it is read as a %T", value)
	case p.version >= wire.Oldest && !bytes.Equal(kinds[i].encode(p.version, value), p.data):
		return nil, fmt.Errorf("it is written back as %x", kinds[i].encode(p.version, value))
	}
	return value, nil
}

func TestFormatsArePinned(t *testing.T) {
	kinds := allKinds()
	if *repinning {
		writePins(t, kinds)
	}
	pins := readPins(t)
	for _, p := range pins {
		if value, err := p.read(kinds); err != nil {
			t.Errorf("version %d of %s: %v", p.version, p.kind, err)
		} else if got := describe(reflect.ValueOf(value)); got != p.fields {
			t.Errorf("version %d of %s is read as\n%s, and was\n%s", p.version, p.kind, got, p.fields)
		}
	}
	for _, k := range kinds {
		if !slices.ContainsFunc(pins, func(p pin) bool { return p.kind == k.name && p.version == wire.Newest }) {
			t.Errorf("%s has no example in version %d", k.name, wire.Newest)
		}
	}
	if t.Failed() {
		t.Logf("Versions up to %d are released, and must stay readable: see docs/contributing/formats.md. For a change to a later one, "+
			"or to a field's name, run this and read the diff:\n\n\t%s", released, repin)
	}
}

func readPins(t *testing.T) (pins []pin) {
	for _, file := range pinFiles(t) {
		pins = append(pins, readPinFile(t, file)...)
	}
	return pins
}

func pinFiles(t *testing.T) []string {
	files, err := filepath.Glob(filepath.Join(pinsFolder, "*.txt"))
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func readPinFile(t *testing.T, file string) (pins []pin) {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, paragraph := range strings.Split(strings.TrimSpace(string(text)), "\n\n")[1:] {
		var p pin
		var family, name string
		lines := append(strings.Split(paragraph, "\n"), "", "")
		_, err := fmt.Sscan(lines[0], &p.version, &family, &name)
		data, badHex := hex.DecodeString(lines[1])
		if err := errors.Join(err, badHex); err != nil && !*repinning { // which mends a merge's conflicts too
			t.Fatalf("%q: %v", paragraph, err)
		} else if err == nil {
			p.kind, p.data, p.fields = family+" "+name, data, lines[2]
			pins = append(pins, p)
		}
	}
	return pins
}

func writePins(t *testing.T, kinds []kind) {
	pins := slices.DeleteFunc(readPins(t), func(p pin) bool { return p.version > released || p.version < wire.Oldest && !p.kept() })
	for _, k := range kinds {
		if wire.Newest > released {
			for _, example := range examplesOf(k.of) {
				pins = append(pins, pin{version: wire.Newest, kind: k.name, data: k.encode(wire.Newest, example)})
			}
		}
	}
	texts := map[string]string{}
	for _, p := range pins {
		value, err := p.read(kinds)
		if err != nil && p.version <= released {
			t.Fatalf("version %d of %s, which is released: %v", p.version, p.kind, err)
		} else if err != nil {
			t.Fatalf("the new example of %s: %v; if it breaks a rule of the type, see makeValid", p.kind, err)
		}
		owner, _, _ := strings.Cut(reflect.TypeOf(value).Elem().String(), ".")
		texts[filepath.Join(pinsFolder, owner+".txt")] += fmt.Sprintf("\n%d %s\n%x\n%s\n", p.version, p.kind, p.data, describe(reflect.ValueOf(value)))
	}
	for _, file := range pinFiles(t) {
		if err := os.Remove(file); err != nil {
			t.Fatal(err)
		}
	}
	for file, text := range texts {
		if err := os.WriteFile(file, []byte(preamble+text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
